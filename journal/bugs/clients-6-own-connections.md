# A server's own connections were treated as a client's

**Found by:** a model tester, on commit f719d86.

**Symptom:** They blocked the remote address (clients-6), and under `minecraft` a download got no session (clients-7).

**Cause:** A summary did not tell the server's SYN from its SYN-ACK.

**Fix:** The summary marks a SYN without ACK. Such a flow is not counted and awaits no client handshake. Nor does a keepalive count that proves a connection again.

**Test:** `AServersOwnConnectionIsNotCountedAndNeedsNoClientHandshake`, `AKeepaliveOfAConnectionWithoutASessionIsNotCounted`.

**Cost:** A few instructions per summary.
