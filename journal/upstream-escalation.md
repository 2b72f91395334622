# Upstream escalation

## Problem

With 75 Mbit/s of NTP reflection on a 20 Mbit/s uplink, another customer's players kept 20% of their packets, while `status` said "protected". The filters
dropped the flood, but after the link. Only the provider can help, and a wrong request to it disconnects players where no session table protects them.

## Knowing the load

| Option | Verdict |
|---|---|
| The router's interface counters, by SNMP or gNMI | Exact per uplink, but needs a client, credentials and a configuration per vendor. Not built. |
| The filters' byte counters | Miss undiverted addresses, and do not say which bytes are the flood |
| The workers' existing `AddressSampler`, with ports and length added | Chosen. It exists on both roles, costs the same 5,000 samples per second, and grows from 48 to 64 bytes each. The table is looked up outside the workers. |

Seawall cannot see by which uplink a packet came. Comparing the total with the sum of the capacities misses one full link; comparing it with the smallest reports
saturation on every busy evening. So traffic with a session is taken as spread by capacity, and the rest as all on the smallest link. That upper bound drives
FlowSpec, which harms no session. Blackholes use the lower one.

## A working rule hides the flood

| Option | While the flood lasts |
|---|---|
| Discard, and withdraw after a hold | The uplink saturates once per hold. Measured with blackholes: 0.9 to 1.1 s each time. |
| Discard all but a slice of the ports or sources | The slice is a share of a flood of unknown size, and an attacker can avoid it |
| `traffic-rate` above 0 | Chosen. What passes is bounded whatever the flood, and shows that it lasts. The rule did not change in 14 s with a hold of 8 s. |

The first option remains as the fallback, with a hold that doubles, for providers without FlowSpec or that discard whatever the rate. A blackhole uses the third for the end of
each hold: a rate limit on its whole address replaces the route. With a hold of 6 s, the neighbours' players lost no packet through 5 such probes. A rate limit alone would avoid the changes of the route,
but would leave the uplink unprotected at a provider that refuses the rule.

One thing failed. On a 10 Mbit/s link a rule passes 13 packets per second, which is no attack, so the address's diversion ended under the rule and that
remainder reached the server. A rule in use now renews its diversions.

## Sparing sessions

Refusing a rule that matches a session lets one session from port 123 veto it. FlowSpec cannot negate a tuple. A more specific rule with the action "accept" would
do, but then a provider that filters or limits rules drops the session, and nothing here would notice. So no announced rule matches one:

1. Omit the sessions' destination ports. This is one rule, and suits a server's own flows and floods at random ports.
2. Where the flood has the same port, use the largest source prefixes without such a session. One session and random sources take about six rules for over 90%.

Both follow from mapping each sample to the largest part that contains it, so no search over rule sets is needed. That is why nodes report samples, 2,000 per site,
rather than a breakdown by source port: the same samples also measure what still arrives under each rule.

Look-ups have no session, so the table cannot protect them. Amplification needs large replies, so rules for ports 53 and 123 have a minimum length instead.

New sessions are read from the ring that counts joins, every 50 ms. Scanning the table each second instead would take half a core at 25 million sessions.

## Sessions that begin under a rule

The first rules matched a source port at every destination port, so a later player from that port lost packets until the table had been searched and the provider had the narrower rule.

| Option | Verdict |
|---|---|
| Delay the session until the rule is narrower | No session loses a packet, by definition. The player loses the same ones. |
| Never include a service's port | A reflection that is aimed at the game's port then gets no rule, and every player loses 83% |
| Omit the services, unless the other rules cannot remove a further fifth of the load | Chosen. A player who joins from port 123 under an NTP rule now loses nothing. A mixed flood takes one more measurement, about 1 s. |

The fifth counts what announced rules match too, because the one-second window still holds the flood for a while after the provider has applied them. A new session now narrows a rule without a search, since
the parts of a rule match no session that the whole did not; that saves 0.45 s at 25 million sessions.

Sessions at a spared service used to count towards the 4,096 exemptions of a match, so 4,097 players prevented every rule for closed ports of their prefix. They are now skipped.

## Fragments and ICMP

A rule for later fragments matches every session of its address, and sparing 30 players by source prefixes needs over a hundred rules. Most sessions never send a fragment, so the question is which do.

| Evidence | Verdict |
|---|---|
| A switch by which the operator accepts the loss | The first design. Off, it left two thirds of a DNS reflection unlimited. Removed. |
| The workers' samples | A flood displaces a player's few fragments |
| The filters' fragment buffers | Exact, but blind until an address is diverted |
| The trackers, which get every fragment even from a thinned mirror | Chosen. It adds one look-up to a first fragment, on the parser's slow path, and nothing to other packets. |

With it, players' last loss in a DNS reflection at three times the uplink came after 4.0 and 4.5 s. The first rule removes the first fragments, a filter holds the orphans for 2 s before it reports them, and
meanwhile the address did not count as attacked. Counting an address that has a rule and a fifth of the load gave 2.1 and 2.2 s.

An ICMP rule omits the types of errors, because path MTU discovery needs them and FlowSpec cannot read what they quote.

## State

| Option | Verdict |
|---|---|
| In the rule set | Durable and ordered, but needs a quorum, takes 0.3 to 0.9 s per edit at 45,000 servers, and a renewal would be a new version |
| A set that merges, like attack events | Chosen. A command takes 0.07 s to the router's table. |

A copy's order is the time of its last command, then of its last change, so a collector that renews a rule cannot undo a concurrent withdrawal. Every tracker
announces everything, so the router needs no graceful restart. After all three trackers were killed at once, the rules were back from disk in 0.4 s.

## Result

At three times a 10 Mbit/s uplink, players lost 83% without a rule. With it, their last lost packet was sent 0.98 to 1.65 s after the flood began, in 11 runs. About
0.8 s of that is the one-second window reaching 80%, and most of the rest is the wait for the next measurement.
