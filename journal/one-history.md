# One history per cluster id

## Problem

A site whose nodes had no data started an empty table under its old `cluster_id`. That served first starts and restores, but also
happened when volumes failed to mount. Two histories then shared an id, their epochs and rule versions were not comparable, and the
code chose between them by wall-clock marks and by overlaps of view chains. Eight known issues remained, and 7 of the 17 earlier bugs
in this area had been caused by a fix. With unchanged programs, a new id alone took lost edits after a restore from 6 of 6 runs to 0 of 6.

## Who may start an empty site

| Option | Result |
|---|---|
| A command after every first start, authorized by a file on the operator's machine | The safest: one copy, used once. It breaks every program that runs `init`, copies the files and waits for `ready`. |
| The same, sent by `status --wait` | A query would start a site, and deployments that poll the monitor port would still hang. |
| A marker in the voters' data directories | Deployments copy `cluster.toml`, `rules.toml` and `secrets/`, not `data/`. |
| **A permit in `secrets/`** | Chosen. It reaches every machine, and is outside the data volume, so its absence survives the loss of that volume. |

The permit has many copies, so three things bound a forgotten one: nodes and `status` remove theirs, it expires after 24 hours, and a
bootstrap needs two voters' permits. The first design needed one, which let a voter that had never run start a second history.
What remains: permits that are deployed again within those 24 hours to two voters, while no node has any data.

## How much data a recovery needs

Requiring two voters' tables is the simple rule. It would stop a site that starts with one image and the filters' rules, which
recovers today. But a single image is also what the site sees first when volumes return one at a time, and it may be outdated. The two
cases differ only in their past, so a voter records that it has heard all voters without data, and reports it. The site then needs a
second voter or the operator. Without that record, the simulator lost sessions within 315 seeds; without any rule, within 79.

That record was in memory, so three of 10,000 seeds lost sessions after the empty voters had restarted. Storing it would still start
a site from an outdated image that is there from the beginning. It was replaced by evidence: each filter stores the version of its
last insert, once a second, and a single image starts the site only if it has what most filters name. That costs a filter one small
synced write per second with new sessions. After a power loss that also takes two voters' disks, a filter's record may be a moment ahead of the
image, and the site then waits for `cluster recover`.

Disks from before an added node recovered without it, because its messages were those of a removed node. Table versions tell the two apart: a
removed node is behind the roster that removed it. Waiting for every node of `cluster.toml` had been rejected because the file may list
removed nodes, but the stored roster already records the addresses that it has superseded. What remains is a rollback of whole machines,
`cluster.toml` included, while the added node is off or cut off: no node then has any input that differs from a power loss.

Two voters with rules but no image start an empty table, because the rules prove the history. The first version also did so while a
filter with the only table was cut off, and without a hold; the simulator found an early expiry in seed 21103.

## Forced recoveries

A forced recovery keeps the id, so that a cut-off filter can return. Two faults remained in that one history:

- Nodes that recover from old disks reached the same epoch as the nodes that they gave up, and the random view id then decided whose
  edits survived. A forced recovery now raises the epoch by 1,000.
- A filter that ran an abandoned set kept it for good if the site had reused exactly its number. The primary now renumbers the active
  set, and the filter removes reused numbers from its history by comparing change records.

Skipping version numbers was rejected. The missing nodes may hold any number, since a pushed file chooses its own, so no gap is safe.

## Cost

The change removes about 340 source lines of heuristics and adds about 530, of which 260 are the `restore` and `bootstrap` commands and the permit.
The estimate had been 240 and 200. A site that has lost every voter's data now waits for its operator.

## Three faults of catch-up

| Fault | Cause | Choice |
|---|---|---|
| An expired session returned after a stopped clock | A batch that the snapshot included was marked dirty, and only the node's own clock could cancel that | Merge such a batch. It is committed, so it needs no resubmission. |
| A crash in a reload lost the only holder's sessions | No digest covers a table in mid-reload | The checkpoint announces the reload, and the next process keeps the entries as unconfirmed. Doing so after every digest mismatch would spread damaged memory. |
| A serving filter got no new sessions while it loaded | No current node could continue its stream, after a recovery or beyond the ring | Restart the transfer from a current node, which sends the newest inserts first |

## The simulator

A third of the seeds were invalid, mostly because a trigger never occurred or a fault's nodes were dead. Such faults are now postponed,
which leaves about 11%, mostly refused drains. New dimensions are added after `generate_scenario`, so that pinned seeds keep their scenarios.
A restore continues the run with new checkers and offers the old disks. With the old id, they reported a foreign session in the seventh seed.
