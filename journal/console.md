# The web console

## Problem

Support staff needed the admin token and a shell to find a past attack or a player's refusal, and had nothing to send to a customer.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Charts | Debian 12 has Chart.js 3.9, dygraphs, Flot, C3 and Vega, but no uPlot | Chart.js: one file of 200 KB without dependencies, with touch support and PNG output, and it needs no inline style. Its time axis needs a date library, so the ticks are placed by 10 lines of our own. |
| Framework | Vue's templates need `unsafe-eval` or a build step, and React a bundler | None. One function creates elements and appends only text nodes. |
| Login | A cookie needs a session store on every node and a defence against forged requests | The bearer token in session storage. The console has no route of its own but its files, so the API's tests of tenants cover it. |
| Export | Rendering on the node needs a second chart library | The browser serializes the page's own elements from `for_customer=1`, whose fields are an allow-list |

## What the look-up cannot do

A test packet meets empty budgets and no limit per source, so "no rule refuses it" would mislead during a flood. The look-up therefore also reads the server's
active attacks and their blocked sources, and offers a trace of real packets. Both omit a new flow's rank, which would reveal that the player has a session with a neighbour.
Traces of tenants get two of a filter's four samplers, or they could keep the operator's `top` from running.

## A server named `..`

Browsers and curl remove the path segments `.` and `..`, so the console requested another resource. Browsers also do so for `%2e`. An escape, such as two more dots for a name of only dots,
would make an ordinary client's request for the server `...` change the server `.`. Edits therefore refuse to introduce the two names, for tokens too. Released rule files may have them, so files
still load, their servers stay editable by address, and the console asks for another name.

## Found in screenshots

| Seen | Change |
|---|---|
| A small UDP flood is "5% stopped", which looks like a failure | The graph's note explains the budget |
| "Filtered" on a server of a cluster without a router | The badge names the mode, which is all that it knows |
| With 1-minute steps, a sloped line showed an attack a minute before its start | Long steps are drawn as steps |
| The look-up named a timed block, but not its end | `explain` has `until` |

## Trial

A loopback cluster had 45,000 servers on 500 addresses and 1,124 attacks from real floods, and was restarted three times. An hour after one attack, a script drove Chromium by
visible texts: sign in, search, open the attack, export it, and look up a blocked player. That took 1.5 s with the admin token at 1,280 pixels, and 1.4 s with the tenant's at 360.
The server's series was within 0.1% of the 2,026,226 packets of that flood. Replies took 3 to 55 ms, and 136 ms for all attacks. No person has tried the console.

A review found two leaks between a port's owners: `explain` answered `established` for the previous owner's session, and the last server at a shared address saw the
sources at its former neighbours' ports. `explain` now always classifies a new connection, and a tenant gets no address from a closed port.
