# Tenants, tokens and customer rules

## Problem
A host with 45,000 customers had one token, which could stop nodes and export every player's address, and 4,096 rules for the whole site.
"Only these sources" needed `allow` and `deny`, which skips admission: 9,995 of 10,000 reflected packets per second reached the server.

## Where the state lives

| Option | Result |
|---|---|
| A `tenant` key of `[[server]]` | Rejected. Pushes and rollbacks would set it, so the merge would have to decide whose data a port is. |
| A second replicated store | Rejected. A server and its tenant could not change atomically, and storage, backup and recovery would exist twice. |
| **Records beside the servers in the rule set, by server name; a push copies them** | Chosen. A transfer keeps the name, so the rules follow with no code, and a new name inherits nothing. |

Copying the records was not enough: `rollback --servers replace` could give a customer's name the ports of its successor, and so that customer the
successor's sessions. A push therefore also copies the servers of those names.

A name is not unique, and a rename looks like a new customer. Where an edit could mean either, it is refused until it states the tenant or is confirmed.
A customer's block is a customer rule with `until`. As a timed block it would use up the site's 16,384, and could undo an operator's.

A session has no start time, but the tick of its last refresh follows from its `active_until` and its key. That separates a port's former players from
its new customer's without a change to the table.

## Revocation
A token is checked against the running set, which a paused or cut-off node keeps. Waiting for two voters' confirmation on every request costs 20 ms.
The node instead requires that its last proof of being current is under 500 ms old, which it almost always is. The price is that named tokens do not work
without a quorum.

## Tokens in a restore
A backup has the tokens' hashes, so a restored cluster accepted the tokens that had been revoked since. The record of those revocations is on the disks whose loss
made the restore necessary.

| Option | Result |
|---|---|
| Keep them and print a warning | Rejected. A leaked token works again until someone acts, and nothing shows that it does. |
| Keep the site's tokens and revoke the tenants' | Rejected. A revoked `admin` token is the worse one to revive. |
| Trust `--rules-from` | Rejected. That node may have missed the revocation. |
| Omit the hashes from backups | Rejected. A planned restore, as for new hash keys, would then replace every customer's token too. |
| Refuse until the operator chooses | Rejected. Players wait for the restore and need no token. |
| **Revoke all, unless `--keep-tokens` is given** | Chosen. The failure is a visible 401, and the backup stays unchanged. |

## The packet path
Rules apply after the refusal of first attempts, so a flood at few servers never reaches them, and before the budgets. Sessions meet only a Bloom filter
of the blocked /24 and /48 networks per address. A shorter prefix marks the whole address.

The first layout had an object per server behind a hash map, and looked up one packet at a time. It was meant for the few packets that pass the early stages,
but a flood across all servers has no such stage: five dependent cache misses cost 600 ns. The second has programs of words in huge pages, about 200 bytes for
five rules, looks up 64 packets in three prefetched steps, and uses the Bloom filter for IPv6 too. These changes were not timed apart.

`bench/filter_benchmark.cpp`, changed to alternate every 50 batches between a set without and with five rules at each of 45,000 servers; 25 million
sessions, a busy machine, nanoseconds per packet without I/O:

| Traffic | No rules | First layout | Second layout |
|---|---|---|---|
| `flood_heavy` | 71 to 79 | +10 to +14 | +4 to +6 |
| `novagrid` | 87 to 89 | +80 to +83 | +15 |
| `player_heavy` | 65 to 67 | +57 | +8 |
| `udp_flood_all_servers` | 126 to 139 | +610 to +622 | +71 |

## Edits
A server's rules stay encoded in the set, so a node decodes and compiles only those that differ from its previous set. With 45,000 servers of five rules,
`bench/customer_edits.py` ran 7 nodes on three cores of a busy machine, so its times are mostly the sum of all nodes' work:

| Step | Median of a change of rules, ms |
|---|---|
| Reuse of compiled rules alone | 301; 328 |
| With the three changes below | 195 |
| With the second layout, whose programs are copied instead of shared | 159 |

| Change | Share of the profile before | After |
|---|---|---|
| The content travels as a delta | 11% in `peer-bulk` | Under 1% |
| A large record is written without a copy | 26% in `disk-files` | 12% |
| Servers find their customers by the previous set's indexes, not by a hash of their names | 5% in the hash map | None |

The delta knows nothing of the format: it finds the next common part by searching for 256 bytes of the new content near the expected offset, and gives up after
4 MiB of searching. The checksum of the whole content still decides. Not built: replicating operations, which [rule edits](rule-edits.md) rejects, and
a general delta compressor, because the delta is computed on the replication thread. Each node still decodes and writes the whole set.

Block rules and the other rules are now reused separately, and the editor no longer compiles lists whose content cannot exceed the matcher's limits. With a `deny`
feed of a million hosts, five nodes on three busy cores, three alternating runs of three commands each, and all changes together:

| Command | Before, ms | After, ms |
|---|---|---|
| `rules update-list` | 1,846 to 2,515 | 1,526 to 1,982 |
| `rules block` | 331 to 527 | 180 to 252 |

A timed block still recompiles a list that a `block` rule uses, because both share one matcher.
