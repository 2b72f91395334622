# The removal of one address shortens the block at the server's other address

**Found by** a model tester. A regression of c9062db3; 503db637 passes.

**Symptom.** A server has two addresses. A source has a short block at the first, and one of 30 days at the second (`--server ADDRESS:PORT`). After
`rules remove-server` of the first address, the block at the second has the short expiry time, without a note. 3 of 3 runs; without the short block, the long one stays.

**Cause.** The moved block gets the name of the one that stays, and `apply_moves` replaces a rule of the same name. `plan_block_moves` compares expiry times only among moved blocks.

**Proposed fix.** Keep the later expiry time.
