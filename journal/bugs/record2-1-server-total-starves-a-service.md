# A small flood at some services blocked the joins at the others

**Found by:** a model tester.

**Symptom:** With `flows_per_second` stated, one real host at 20 TCP ports left 3 of 200 UDP joins, and a spoofed flood of 400 per second at 7 ports left 15 of 60. Commit f719d86 admitted all.

**Cause:** The ceiling of a server's total gave verified attempts precedence without any bound, and a flood of under 64 attempts per second and service had the precedence of a quiet service. Both held the total at their ceiling.

**Fix:** Each of those precedences now needs a measured demand below the total's rate: 3/4 of it for all verified and promoted attempts, and 7/8 of an equal share for a service. The highest ceiling is unchanged. A first design let any service within its share of admitted tokens go first. A spoofed flood looks like that when it begins, so it refused verified clients in six tests, and at 2 tokens per second a flood took 18 s to exceed its share.

**Test:** `FloodsOfAnyRankLeaveAQuietServiceItsJoins`, `VerifiedFloodLeavesAnOverloadedServiceItsShare`.

**Cost:** While a total is exceeded, one more slot of the budget table per quiet service and per total. Above 3/4 of the total, verified clients are held to their service's share.
