# What a rollback treats as the same item

**Problem.** A rollback used the merge of a push, whose identities are a rule's name, a mode's address, and a server's address
and name. Names of unnamed rules are positions, and addresses pass from one server to the next. Its records had no time, so a removal
before the restored version counted like a later one. Two random tests failed on that code by their 3rd and 11th sequence of 40 steps.

**Options.**

| Option | Result |
|---|---|
| An id and an edit version in each item | The clean design, but f719d86 refuses a change log with a new field, which rules out a rolling downgrade |
| Compare the records of the two logs | A push removes hashes and an edit adds them again, so equal lists prove nothing |
| Give the existing `restored_version` fields the version of each edit | Chosen. They already mean "no precedence in a rollback to this version or later", also to f719d86. |

A server is matched by its name if that is unique, and an override by its owner's name and its source, and by its address if the name is shared. The current and the restored
overrides each move from their own servers to the resulting ones, and only then are merged. An expiry is no edit.

**What failed in the model.**

- Linking the addresses of a transfer is not enough: a push can remove a name and add it elsewhere, which links nothing.
- A record made at a block's expiry, with its edit's version, is removed by a rollback to a version in between. Each block now records its key when it is set.
- A name alone loses the block at a name's second address. An override that is still in effect is therefore always restored.
- Following every rename of an edited server dropped a server whose ports a push had given to an existing name.

**Evidence.** `rules_test --gtest_filter='RollbackModel*' --gtest_repeat=25`: 100,000 steps against the model, 100,000 of exact undo, and
25,000 rounds of later edits. The model has unique names and unshared addresses; the other two add renames, shared addresses and copies.

**Cost.** A replaced item has up to three hashes instead of two, and two of them a version of 16 bytes. A full log of 1 MB becomes up to
about 3.6 MB (computed), which each node stores with each version. Repeating a `mode` command after a push makes one more version.
