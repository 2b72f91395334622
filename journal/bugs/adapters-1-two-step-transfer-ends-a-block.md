# adapters-1: a transfer in two steps ends the timed blocks of a server (open)

**Found by:** a model tester, on commit 503db637.

**Symptom:** A synced server had a block for 30 days. One run of `seawall sync pterodactyl` saw it with its old and its new allocation, and the next with only
the new one. That run removed the block as one that ends with its server, although the server stayed. In between, the block did not cover the new address.

**Cause:** `Succession::find_transfer` needs the departure and the arrival of a name in one edit (read, not confirmed).

**Fix:** None yet. A block for a name could cover every address of that name.

**Test:** None in the suite. It showed in 3 of 3 runs. Without the first sync, the block moves.
