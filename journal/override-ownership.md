# Overrides belong to their server

**Problem.** Modes and timed blocks were stored by address. After a removal, the next customer at that address inherited `bypass` and
the blocks. An import of a known name at a new address made a second entry, which no command could select at a shared address.

**Options.**

| Option | Result |
|---|---|
| Store an owner in each rule and mode | Needs rule format 3, which 6a3d1eb cannot read, so nothing would be fixed during an upgrade or after a rollback |
| Keep an ended block, in case its name returns | The earlier behaviour. It is exactly what the next customer inherited. |
| Compute each server's next state in every change, and move or end its overrides | Chosen. No format changes; one function serves edits, pushes and rollbacks. |

The next state is, in this order: the same name at the same address; the same unique name at a new address; a new name on its ports,
unless the request removed the old one. The third case cannot be told from a new customer. A wrongly inherited mode removes all
protection, so that needs confirmation. A wrongly inherited block affects one source for a limited time, and following a rename is
documented, so it does not.

A name is unique per IP version. Otherwise an import of a dual-stack server's IPv6 row would remove its IPv4 entry.

**The limit on blocks.** A matcher holds 4,096 rules, because a row's summary is one word. One wider matcher would need rows of 2.5 KB for
each of 16,384 sources (42 MB, estimated). Several matchers cost nothing until there are over 4,096 block rules.
