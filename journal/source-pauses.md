# A pause before the block of a source

## Problem

The first excess over a burst of 5 blocked a source for 60 s. Poisson arrivals at 4 per second, 80% of the `minecraft` rate, bring 8 logins
within 0.875 s in 6.5% of all starts, and a bot at 8 per second must be refused at exactly that point. No threshold on proved flows can separate the two.

## Design

They differ in what they do next, which only the filters see. So an excess pauses the source, the filters report the flows that they refuse, and
the owner blocks only if the excess keeps growing. A refused SYN may be spoofed, but it counts only after proved flows have exceeded the burst.

- Each gap of the permitted length earns burst, up to 60, also in debt. 45% of a player's gaps are that long, and 2% of a bot's at 20 per second.
- Every connection is charged at its proof, and refunded when its handshake is a status request. Charging only logins would let a bot collect silent connections first.
- The status request is parsed in code. Its last byte follows a string, which no profile pattern can express.
- A late flow is not charged at all. Its true time would need a clock in every summary, which f719d86 cannot read.
- The summary's detail flag was free in TCP handshakes, so it marks a server's SYN and a status request.

## What failed

Blocks of 1,000 simulated addresses in ten minutes, with refreshes of 8 entries and a tracker fault every 10 s:

| Design | Seeds with a blocked address |
|---|---|
| Block at an excess of 12.5 flows that lasts 0.5 s, or over 12 spaced flows | 4 of 8 |
| Those flows must follow each other without a permitted gap | 9 of 40. A failed owner's pause lasted for the whole fault, and the piled-up retries then counted as new flows. |
| A pause expires after 0.75 s, and every tracker remembers refused flows | 1 of 60 |
| Simultaneous refused flows count as one | 1 of 100 |
| 15 spaced flows, the most that still blocks a bot of 20 per second within a second | 1 of 200. By chance, that address made 35 logins and two refreshes in its first 5 s. |

## Cost

- A bot at 20 per second with exponential gaps gets 7 logins on average, but 3% of them get 11 to 17. One with even gaps gets 6, as before.
- A bot that forges a status request is limited to about 35 logins per second, not 5.
- Any change of the usable trackers resets all counts of open connections, not only those that move.
- During an upgrade, filters of f719d86 ignore pauses, so a bot gets about 20 logins through them before its block.
