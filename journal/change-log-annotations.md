# Annotations of the change log

**Problem.** Three bugs needed replicated state that f719d86 does not know: the [size of a feed's URLs](bugs/two-line-message-at-one-feed-url-needs-no-confirmation.md),
its [`Retry-After`](bugs/new-primary-ignores-retry-after.md), and [addresses that were once shared](bugs/removed-neighbour-of-a-new-record.md). A site without tenants must stay readable for that release.

| Option | Why not |
|---|---|
| Fields in the rule set | f719d86 refuses unknown ones |
| Further fields at the end of the change log | It refuses those too |
| A new version of the log's format | It would ignore the whole log, and so forget which servers edits have added |
| The primary's memory | A failover loses it, and a push fetches at another node |
| Hashes among the replaced items | They hold no number, and would displace the records of edits |
| **Entries among the dates of restored edits** | Chosen |

That field maps 64-bit hashes to versions. An annotation has the hash of its subject, and its value has the top bit set. f719d86 looks up only the hashes of items, and restores only entries up to a real version.
It drops the annotations at a push, and a backup omits them, so each user must handle a missing one.
