# Hash collisions in proofs

## Problem

One full-size run of `player-heavy` on an idle machine had one session of 25 million that was 468 ms late. Its report was not kept, so the cause below
is inferred from that number and a reproduction.

A timer was the first guess: a resent summary or a refused submission. Those carry hundreds of sessions each, so they cannot delay exactly one.
The number pointed at the lab instead. It probes a join after 250 ms, and 200 ms after a failed probe the player exchanges further packets.
So the handshake had made no proof, and the next packet had.

An echo needs two distinct remote packets, and a tracker compared 28 bits of their hashes. With 20 million echo joins, 7% of the runs have a
collision. A build that compares 15 bits confirmed it: 14 of 400,000 joins were late (12 expected), all by 463 to 467 ms.

## Every short hash that a proof depends on

Probabilities are computed, and a run is 25 million joins at 600,000 per second.

| Collision | Before | Change | Now |
|---|---|---|---|
| An echo's two remote packets | 2^-28; 7% of runs | Different tokens, or a token and a whole packet without one, are distinct whatever their hashes | None |
| The same, if the mirror truncates the first packet | 2^-13 | The same if it has a token, as in QUIC. Otherwise all 16 bits of the prefix's hash are kept. | None; 2^-16 |
| An exchange's two remote packets | 2^-28 | The bit that marked a whole copy now holds hash too | 2^-29 |
| A new flow has the fingerprint of one that was just confirmed, whose entry ignores packets for 750 ms | 0.7% of runs | That entry stores 15 more bits in its unused payload hash | 2 in 10 million runs |
| Two concurrent handshakes have one fingerprint | 0.05% of runs | None | The same |

A colliding join continues as a provisional flow, and its next packets make the session.

## Rejected

| Option | Why not |
|---|---|
| A longer hash on the wire | A tracker of 6a3d1eb must compute the same hash for a copy, or one spoofed packet counts as two |
| 28 bytes of evidence, for all 31 bits | 22 MiB per tracker, for 0.15% instead of 0.6% of `novagrid` runs with a late weak session |
| Count any two remote packets | A site with two mirror copies would give a session to one spoofed packet |
