# Promises of tenants, tokens, the console and traffic history

These promises were listed by a model tester that did not write the code, from the manual alone.
It then checked them on clusters of separate processes, at commits ba3ddb77 to 88ac19cc. Each cluster had 3 voters and 2 or 3 filters.

## Tenants

|ID|Promise|Source|Verdict and samples|
|-|-|-|-|
|T1|No push or rollback, also with `--servers replace`, changes a tenant, its server, its customer rules or a token.|docs/tenants.md|Held: 310 pushes and rollbacks among random edits|
|T2|A rule file that gives the ports of a tenant's server to another name is refused.|docs/tenants.md|Held: 2 runs|
|T3|Other ports, other limits and a transfer keep the tenant and the customer rules.|docs/tenants.md|Held: 2 runs|
|T4|Another tenant, or none, ends the customer rules.|docs/tenants.md|Held: 2 runs, and 286 random edits|
|T5|A later server on a removed server's ports, or with its name, has neither its tenant nor its rules.|docs/tenants.md|Held: 2 runs, and 286 random edits|
|T6|`--replace` that gives the ports another name needs `--confirm`.|docs/tenants.md|**Broken** for a server with two addresses: 3 of 3 runs|
|T7|`add-server` or an import that gives a tenant's name a further address is refused unless it states the tenant.|docs/tenants.md|Held: 2 runs|
|T8|`PUT /v1/servers/NAME` never overwrites another name; an omitted `tenant` stays, and `null` ends it.|docs/tenants.md|No other name changed in 88 requests; `null` held in 2 runs|
|T9|`POST /v1/servers` is one change. Every change is idempotent, and is active when its reply arrives.|docs/tenants.md|No refused request changed anything: 346; verdicts after the reply: 2,256. Idempotence is untested.|
|T10|No edit gives a server or a token the name `.` or `..`.|docs/tenants.md|Held: 3 requests|
|T11|A tenant's token gets 403 on every route that does not filter by tenant.|docs/tenants.md|Held: 99 requests|
|T12|Another tenant's server gives the same 404 as an unknown one, and no list or search shows it.|docs/tenants.md|Held: 18 pairs of requests, 13 queries, and a list after each random change|
|T13|A tenant sees only the sessions that were established or refreshed after its server got the tenant or last gained a port.|docs/tenants.md|**Broken**: 20 of 20 former players appear after a longer class, a shorter timeout, a lost quorum, a restart of the site or a restore (12 of 12 runs), or a filter's crash (3 of 4)|
|T14|Players who were already connected appear within their idle timeout.|docs/tenants.md|Held: 2 runs|
|T15|At each node a tenant has at most 8 running requests, all tenants 64, and a body has at most 256 KiB.|docs/tenants.md|429 and 413 held in 1 run; the limit of 64 is untested|
|T16|Each token of a tenant makes at most 60 changes per minute.|docs/tenants.md|Held: 1 run of 70 changes|
|T17|Replies follow the schemas, and a malformed request gets 400 and changes nothing.|docs/openapi.yaml, docs/admin-api.md|Held: 17 malformed bodies; the schemas are untested|

## Tokens

|ID|Promise|Source|Verdict and samples|
|-|-|-|-|
|A1|The cluster keeps only a token's SHA-256 hash.|docs/tenants.md|Held: 2 searches of all files|
|A2|A token can do only what its scopes permit; a tenant's token has at most the first four.|docs/tenants.md|Held: 1,137 requests|
|A3|No node accepts a token a second after its revocation has returned, whatever the faults.|docs/tenants.md|Held: 906 revocations and 91,908 requests under kills, pauses, partitions and old or empty disks. See A9 for a revocation that is refused.|
|A4|A node without a quorum, or one that is cut off, accepts only `secrets/admin.token`.|docs/tenants.md|No revoked token worked in 14 partitions; valid tokens are untested there|
|A5|An expired token gets 401.|docs/admin-api.md|Held: 1 token|
|A6|A token's name is the author of its changes.|docs/tenants.md|`author` was ignored: 1 run|
|A7|A restore revokes every named token unless it has `--keep-tokens`; tenants and customer rules stay.|docs/backup.md|Held: 2 restores, each with a push of the backup and a rollback; `--keep-tokens` in 2|
|A8|The same request with the same `request_id` takes effect once.|docs/openapi.yaml|Held: 1 request|
|A9|While a node of an older release runs, no tenant, token or customer rule can be created, and a return to it needs them removed.|docs/tenants.md|**Broken** while the older node is down (3 of 3 runs) or a rollback restarts it (2 of 2). As the primary, it then stops joins and revocations. Refusals by an older primary are unclear.|

## Customer rules

|ID|Promise|Source|Verdict and samples|
|-|-|-|-|
|R1|They apply only to TCP and UDP packets for their own server's services, and can only drop.|docs/tenants.md|Held: 48,000 IPv4 packets against a model; no fragments|
|R2|`deny` drops packets without a session, and `block` those of sessions too.|docs/tenants.md|Held: the same packets|
|R3|A packet must meet every condition; `source_not` with only IPv4 prefixes drops all IPv6.|docs/tenants.md|Held: the same packets; IPv6 packets are untested|
|R4|They drop what an `allow` rule of the site would forward, and what they drop uses no admission budget.|docs/tenants.md|Held for `allow`: the same packets; budgets are untested|
|R5|A server has at most 32 rules with 512 prefixes, and a condition at most 16 ranges.|docs/tenants.md|Held: 3 requests|
|R6|The cluster removes a rule within 2 s of its `until`.|docs/tenants.md|Held: 1 rule, after 0.03 s|
|R7|A `PUT` with `rules_version` is refused with 409 if the rules have changed since.|docs/tenants.md|Broken at ba3ddb77 for a server without a tenant: 1 run. Held at 88ac19cc: 1 run.|
|R8|`explain` and `trace` name the rule, with the reason `customer_rule`.|docs/tenants.md|Held: 2,256 explanations and 2 traces|

## The console

|ID|Promise|Source|Verdict and samples|
|-|-|-|-|
|W1|A tenant's token shows only that tenant's servers and attacks.|docs/console.md|**Broken**, in the API: a removed neighbour's attack (2 of 2 runs), the last second of a previous tenant's (10 of 12 trials), and T13|
|W2|An export has nothing of a server's neighbours or of another owner, whichever token makes it.|docs/console.md|**Broken**, in the requests of an export: a removed neighbour's packets, 2 of 2 runs|
|W3|Only the operator sees an attack on a whole prefix, or on the closed ports of a shared address.|docs/console.md|Held for closed ports: 2 runs; prefixes are untested|
|W4|A tenant's trace has only its own server's packets, and omits closed ports.|docs/console.md|Held: 2 traces|
|W5|A trace lasts up to 30 s. A filter runs two at a time, and keeps its other samplers for `top` and `trace`.|docs/console.md|Two at a time: 1 run; the rest is untested|
|W6|The console's files need no token, set no cookie, load nothing from another host, and forbid inline code and framing.|docs/console.md|Headers held: 4 requests|
|W7|Names enter a page only as text.|docs/console.md|Untested in a browser|

## Traffic history

|ID|Promise|Source|Verdict and samples|
|-|-|-|-|
|H1|Any node answers with the sum of all filters, which is exact for light traffic.|docs/traffic.md|Held: 5 runs, at two nodes|
|H2|A series belongs to a tenant and a server name: it follows a transfer, and another name or tenant starts an empty one.|docs/traffic.md|Held: 2 runs|
|H3|At a shared address a server has only the packets to its own ports.|docs/traffic.md|Held: 5 runs with a neighbour and a closed port|
|H4|The age of `since` selects the step, and every step gives the same totals.|docs/traffic.md|Held: every run, 2 of them over 3 minutes|
|H5|A point appears within 2 s of its first 5 s.|docs/traffic.md|Held: 2 runs|
|H6|A filter that is restarted or upgraded within 3 minutes loses nothing; one that crashes loses its last 6 s.|docs/traffic.md|**Broken**: a restart loses up to 250 ms (6 of 6 runs), and all but the last two steps if no voter ran meanwhile (2 of 2)|
|H7|A voter that is down or loses its disk loses nothing while another voter has the period.|docs/traffic.md|Held: 2 runs. No voter copies from another, so replacing all three disks in turn loses what is older than 3 minutes: 1 run.|
|H8|If every voter is down, only what is older than 3 minutes when the first returns is lost.|docs/traffic.md|Held: 2 runs; see H6|

## Upgrades from f719d86

|Check|Verdict and samples|
|-|-|
|A rolling upgrade and its rollback lose no packet and no confirmed change, with either release's command|Held: 12 round trips under a flood, with 222,441 packets of sessions, 8,154 edits and 2,520 joins|
|A mixed cluster keeps sessions and edits under faults|Held: 58 random faults and operations|
|Backups and disks of either release open in the other, or are refused clearly|Held: 2 restores, 2 starts and 2 refusals. After a rollback, stored sets of format 4 make `sessions history` and `rules rollback` fail: 2 of 2 runs.|
