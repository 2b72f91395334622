# In `observe`, new TCP connections ignored all quotas

**Found by:** a model tester (router).

**Symptom:** 200 new connections made 200 sessions at `max_sessions = 10`. With 4,500 connections, one observed service
filled a table of 4,000, and the players of an enforced prefix got no session.

**Cause:** A regression of the fix in `expiry-11-adoption-quota.md`. A confirmation consumed the record of the server's
SYN. If the primary refused the session, the flow's next proof looked like one in mid-stream, and was adopted outside the
quotas.

**Fix:** The flow's evidence remembers that a handshake was confirmed, also across a silence. That fact only prevents
adoption; each proof still needs new packets. It uses a field that only UDP needed, so the evidence keeps its 24 bytes.

**Test:** `Confirmer.NeverAdoptsARefusedTcpFlowWhoseHandshakeItSaw`.

**A second cause:** After 150 s of silence the flow cache discarded the fact together with the evidence. It now keeps the fact for as
long as it holds the flow, at no cost. `Confirmer.KeepsARefusedTcpFlowWithinTheQuotasAfterALongSilence` failed before.

**A third cause:** After an eviction, or a restart or change of the owning tracker, the fact is gone, and no bounded cache can keep it.
No TCP connection is now exempt from the quotas, which reverses `expiry-11-adoption-quota.md`: a service has no `max_sessions` unless
the operator states one, and `seawall coverage` refuses to call a prefix safe while connections above it have no session.
`Confirmer.KeepsARefusedTcpFlowWithinTheQuotasAfterAnEviction` failed before.
