# Limits per source

## Problem

One address at 20 logins per second took all 100 slots of a Minecraft server, and 0 of 20 players joined. Another completed 12,000 of 12,000
connections in 15 s. Both stayed within the budgets, so the allowances never applied and no attack was recorded.

## What to count

| Option | Result |
|---|---|
| SYNs, at each filter | A spoofer spends a player's allowance, and 64 filters allow 64 times the burst |
| Answers to the challenge | Any host without a firewall answers for a spoofer |
| The sessions in each filter's table | Needs no message, but an import, an adoption or a catch-up looks like a burst, and every filter pays for every insert |
| Handshakes that a tracker has proved, at one owner per source | Chosen. It costs one notice of 13 bytes per join, works without a quorum, and adds nothing to a session's packet. |

The price is the delay of a round trip, in which a bot that opens 100 connections at once would get them all. So a filter pauses a source's burst
for 0.75 s, less than TCP's first retry, and only once in 10 s. Requiring a retry instead would lock out a spoofed IPv6 player whose SYNs
change their flow label. A bot that first provokes the pause with unfinished SYNs evades it, and is blocked only after its burst.

## A bot or a NAT

During its first ten connections, a bot at 20 per second equals 200 players behind one address who come at 20 per second. No rule can hold the first to
10 slots and admit the second. Three things tell them apart in practice, and each is used:

- **Pace.** Players arrive at a few per second. The limit is 5 per second with a burst of 5.
  With a plain token bucket, a real client (node-minecraft-protocol) that was asked for 20 logins per second got 10 to 13, because on busy cores it made only 8 to 10 per
  second and the bucket refilled meanwhile. A gap now repays its length times its fraction of the permitted gap, which gives such a bot 8. A rate of 3 per second would
  have done the same, but blocked a NAT at 4 per second.
- **History.** Players come at once only after a restart, and then their address has joined at the permitted pace before. That credit is its burst.
- **Declaration.** A proxy has neither property, so it needs a rule.

A default limit on open connections would have to exceed 200, which is more than most servers' slots, so it is unset. A bot at 5 logins per second therefore
still fills a server with default limits.

The strict rate belongs to the `minecraft` profile, and not to port 25565 or to all TCP: a browser opens more than 5 connections at once, and an upgrade would have
blocked unlisted proxies. Other services allow 250 per second.

The exemption is a rule action and no key of the limits, because rules already match sources, lists, servers and ports. Unlike `allow`, it keeps the budgets.

## Open connections

Sessions outlast their connections by 15 minutes, so they are no measure. Counting only the server's FIN or RST would resist a bot that forges its own, but a
client that crashes sends a RST and gets no answer, and would have been locked out for that long. So a RST of either side counts. Trackers look for them only while some limit states `source_max_connections`.

## Results

Three trackers and three filters behind BIRD, with node-minecraft-protocol as client and as a server of 100 slots, on three busy cores:

| Clients | Logins |
|---|---|
| A bot that is asked for 20 per second, three runs | 8, 7 and 7 of 160, and named by an event after 1.0 to 1.4 s |
| 20 players beside each bot | All |
| One NAT address, at 4 per second | 200 of 200 |
| An exempt proxy, at 8 per second | 200 of 200. At 40 per second the client was too slow for its own timeout, and the filters dropped none of its packets. |

The client needs 533 MB, so the suite has a small one of its own. While no source is refused, the gate adds 0.2% to the instructions of `flood_heavy` in
`filter_benchmark`, counted by callgrind. Timings on that machine varied by 20% between runs and showed nothing.

## The cost of a rate per source

A `rate_limit` rule with `per = "source"` and no address matches every packet without a session, which then left the header screen for the
parser and the matchers, and waited for its line of the table. In a profile of one filter under a tenth of `speed/all-defences`, on a busy machine:

| Build | Samples of the table | Of the parser and the matchers | Million packets per CPU-second |
|---|---|---|---|
| `flood-heavy`, without the rule | 0 | 0 | 3.95 |
| Before | 2,646 | 1,323 | 2.97 |
| The screen applies the rule, with a prefetch, and compares 4 slots without a branch instead of 8 with | 551 | 0 | 3.98 |

One run each; the last figure varies by a quarter there. A rule with an address or a payload still takes the slower path, for its own packets only.

At full size, with `flood-heavy` and `speed/all-defences` side by side on one idle 32-core machine and commit 73b5f04, in million packets per filter CPU-second:

| `flood-heavy` | With every defence | Cost | Violations of the latter |
|---|---|---|---|
| 5.16 | 4.59 | 11% | None |
| 4.94 | 4.46 | 10% | 270,733 of P1 and 208,034 of P4, from 2 s into the ramp |
| 5.17 | 4.63 | 10% | None |

So the target of 10% is just missed. Sampling the charges while no source is near its rate would meet it here, but only because this scenario's rate is
far above a real one, so it was not built.
