# flaps-4: a new copy without servers also removes those that an outdated copy lacked

Found by a model tester (flaps).

## How it showed

A copy from 0.1.0 was pushed, then a new `rules show` without its servers. Both servers were removed, with a note and without `--confirm` (2 of 2 runs).

## Cause

Since 9d6b01d a new copy can remove the servers that an outdated copy lacked.

## Fix and test

Not counted as a bug: the pushed copy is current and omits them. docs/rule-commands.md states it. There is no test of this case.
