# Lists that the cluster fetches

A block list changes hourly. As a file of the rule set, each change was a push: a rollback undid the list instead of the operator's
mistake, and 33 updates displaced the last good policy from the history.

## One owner for the prefixes

| Option | Result |
|---|---|
| Merge lists as servers are merged, with origins and hashes of replaced states | Rejected. That merge infers intent and has been the largest source of bugs in the rules. |
| Store feeds outside the rule set, and let each node fetch | Rejected. Filters would disagree, every filter would need the Internet, and a restart during a publisher's outage would lose the list. |
| **The declaration is policy, and the prefixes belong to updates** | Chosen. A push or rollback copies the current prefixes if the source is equal. There is nothing to merge, and replication, backup and atomic activation already exist. |

The cost is that every activation carries the lists: with a million prefixes a timed block took 0.55 s, on three shared cores.
[Deltas and reuse](tenants.md#edits) have since halved that.

A push fetches a new source before it is applied. Starting empty and filling the list afterwards is simpler, but `allow` by country followed by
`deny` would refuse everybody until the first download, and forever after a typing error.

## What is drastic

The count of prefixes alone misses one added `0.0.0.0/1`, and the count of addresses alone misses a list of hosts that is cut in half beside
one large network. Both are compared, per IP version. The check of sessions that pushes use refuses from 100 affected sessions. An ordinary
update would reach that at a site of millions, with nobody there to confirm it, so an update needs 1% as well.

## Countries and ASNs

The database is expanded to prefixes once per update, so filters need no database and the packet path gains no look-up. Walking the tree must skip
the aliases of the IPv4 subtree. libmaxminddb maps the file, and a download that overwrites it in place would kill the primary with SIGBUS, so
the node maps a copy in memory.

For two countries of a published country database of June 2026, the 338,794 prefixes covered exactly as many IPv4 and IPv6 addresses as the
publisher's CSV form. That push took 0.76 s.

## Speed

An update of a million random IPv4 hosts took 2.2 to 2.5 s from the command to the activation, with five nodes on three cores of a busy machine.
The primary compiled the list seven times: for the preview, four times for the check of sessions, in the editor and for the activation. The check now
reuses the running set for one of those.

`bench/feed_update.py` replaces a hundredth of a million hosts five times, with seven nodes on eight cores of a busy machine. Four updates that
were recorded took 1.71 to 1.84 s, and a session lost none of 21,564 packets through four filters.
