# New requests got a decoder's error during an upgrade

**Found by** a model tester (tenants-5).

**How it showed.** With a primary of f719d86, `PUT /v1/servers/NAME` answered 400 "7 unexpected bytes follow the last field". With old voters, `/v1/attacks?since=` said that no voting tracker answers.

**Cause.** A node forwarded operations that the primary's release lacks, and `call_nodes` discarded the voters' refusals.

**Fix.** A node compares the operation with the primary's reported wire version, and answers 409 "finish the upgrade first". The primary's own refusal of a format is a 409 too, because the request is not at fault.
`call_voters` reports voters that do not know a request.

**Test.** `RuleEditorTest.CustomersAndTokensWaitForTheEndOfAnUpgrade` covers which operations are new, and `MixedReleases` the reported version. The replies were checked against the released program.

**Cost.** None.
