# Promises of tenants, tokens, the console and traffic history

These promises were listed by a model tester that did not write the code, from the manual alone.

## Tenants

|ID|Promise|Source|
|-|-|-|
|T1|No push or rollback, also with `--servers replace`, changes a tenant, its server, its customer rules or a token.|docs/tenants.md|
|T2|A rule file that gives the ports of a tenant's server to another name is refused.|docs/tenants.md|
|T3|Other ports, other limits and a transfer keep the tenant and the customer rules.|docs/tenants.md|
|T4|Another tenant, or none, ends the customer rules.|docs/tenants.md|
|T5|A later server on a removed server's ports, or with its name, has neither its tenant nor its rules.|docs/tenants.md|
|T6|`--replace` that gives the ports another name needs `--confirm`.|docs/tenants.md|
|T7|`add-server` or an import that gives a tenant's name a further address is refused unless it states the tenant.|docs/tenants.md|
|T8|`PUT /v1/servers/NAME` never overwrites another name; an omitted `tenant` stays, and `null` ends it.|docs/tenants.md|
|T9|`POST /v1/servers` is one change. Every change is idempotent, and is active when its reply arrives.|docs/tenants.md|
|T10|No edit gives a server or a token the name `.` or `..`.|docs/tenants.md|
|T11|A tenant's token gets 403 on every route that does not filter by tenant.|docs/tenants.md|
|T12|Another tenant's server gives the same 404 as an unknown one, and no list or search shows it.|docs/tenants.md|
|T13|A tenant sees only the sessions that were established or refreshed after its server got the tenant or last gained a port.|docs/tenants.md|
|T14|Players who were already connected appear within their idle timeout.|docs/tenants.md|
|T15|At each node a tenant has at most 8 running requests, all tenants 64, and a body has at most 256 KiB.|docs/tenants.md|
|T16|Each token of a tenant makes at most 60 changes per minute.|docs/tenants.md|
|T17|Replies follow the schemas, and a malformed request gets 400 and changes nothing.|docs/openapi.yaml, docs/admin-api.md|

## Tokens

|ID|Promise|Source|
|-|-|-|
|A1|The cluster keeps only a token's SHA-256 hash.|docs/tenants.md|
|A2|A token can do only what its scopes permit; a tenant's token has at most the first four.|docs/tenants.md|
|A3|No node accepts a token a second after its revocation has returned, whatever the faults.|docs/tenants.md|
|A4|A node without a quorum, or one that is cut off, accepts only `secrets/admin.token`.|docs/tenants.md|
|A5|An expired token gets 401.|docs/admin-api.md|
|A6|A token's name is the author of its changes.|docs/tenants.md|
|A7|A restore revokes every named token unless it has `--keep-tokens`; tenants and customer rules stay.|docs/backup.md|
|A8|The same request with the same `request_id` takes effect once.|docs/openapi.yaml|
|A9|While a node of an older release runs, no tenant, token or customer rule can be created, and a return to it needs them removed.|docs/tenants.md|

## Customer rules

|ID|Promise|Source|
|-|-|-|
|R1|They apply only to TCP and UDP packets for their own server's services, and can only drop.|docs/tenants.md|
|R2|`deny` drops packets without a session, and `block` those of sessions too.|docs/tenants.md|
|R3|A packet must meet every condition; `source_not` with only IPv4 prefixes drops all IPv6.|docs/tenants.md|
|R4|They drop what an `allow` rule of the site would forward, and what they drop uses no admission budget.|docs/tenants.md|
|R5|A server has at most 32 rules with 512 prefixes, and a condition at most 16 ranges.|docs/tenants.md|
|R6|The cluster removes a rule within 2 s of its `until`.|docs/tenants.md|
|R7|A `PUT` with `rules_version` is refused with 409 if the rules have changed since.|docs/tenants.md|
|R8|`explain` and `trace` name the rule, with the reason `customer_rule`.|docs/tenants.md|

## The console

|ID|Promise|Source|
|-|-|-|
|W1|A tenant's token shows only that tenant's servers and attacks.|docs/console.md|
|W2|An export has nothing of a server's neighbours or of another owner, whichever token makes it.|docs/console.md|
|W3|Only the operator sees an attack on a whole prefix, or on the closed ports of a shared address.|docs/console.md|
|W4|A tenant's trace has only its own server's packets, and omits closed ports.|docs/console.md|
|W5|A trace lasts up to 30 s. A filter runs two at a time, and keeps its other samplers for `top` and `trace`.|docs/console.md|
|W6|The console's files need no token, set no cookie, load nothing from another host, and forbid inline code and framing.|docs/console.md|
|W7|Names enter a page only as text.|docs/console.md|

## Traffic history

|ID|Promise|Source|
|-|-|-|
|H1|Any node answers with the sum of all filters, which is exact for light traffic.|docs/traffic.md|
|H2|A series belongs to a tenant and a server name: it follows a transfer, and another name or tenant starts an empty one.|docs/traffic.md|
|H3|At a shared address a server has only the packets to its own ports.|docs/traffic.md|
|H4|The age of `since` selects the step, and every step gives the same totals.|docs/traffic.md|
|H5|A point appears within 2 s of its first 5 s.|docs/traffic.md|
|H6|A filter that is restarted or upgraded within 3 minutes loses nothing; one that crashes loses its last 6 s.|docs/traffic.md|
|H7|A voter that is down or loses its disk loses nothing while another voter has the period.|docs/traffic.md|
|H8|If every voter is down, only what is older than 3 minutes when the first returns is lost.|docs/traffic.md|
