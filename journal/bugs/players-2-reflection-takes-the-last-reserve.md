# A reflection flood took the reserve of sources above their allowance

**Found by:** a model tester (players).

**Symptom:** At `udp/*`, 3,000 spoofed packets per second arrived at one port, and 3,000 of a DNS reflection at others. The server opened 4 UDP flows per
second to one backend, and 39 of 60 failed. Of 48 players behind one address, 17 joined late. Unknown players joined at once.

**Cause:** At an open port a reply is a new flow, so the backend exceeded its allowance and had rank 5. That rank shared its sixteenth of the budget
equally with invalid first packets, which a flood supplies at any rate.

**Fix:** Within that sixteenth, rank 5 leads invalid packets by one token. All 60 flows and 48 joins now pass at
once. The lead applies only while it leaves a token for rank 1.

**Cost:** The burst of that sixteenth grows by 75 ms, or one token. While sources above their allowance use all of it, invalid first packets get none.

**Limit:** Under a flood, all sources above their allowance still share a sixteenth. A server's own flows avoid that at ports that no service lists,
where they get [hints](../../docs/hints.md#expected-replies). Hints at open ports would follow every answer to a spoofed packet.

**Test:** `Allowance.ExcessAtAQuietPortGoesBeforeAReflectionFlood`: 36 of 40 flows were refused before the fix, and none after it.
A first version left out the flooded ports of a range, which `ExcessAtAFloodedPortGoesBeforeAReflectionFlood` shows.
