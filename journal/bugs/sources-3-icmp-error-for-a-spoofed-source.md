# sources-3: with `rp_filter=1`, the router sends ICMP errors to a source that a server spoofs (open)

**Found by:** a model tester (sources). It is a regression of the fix of [lobbies-3](lobbies-3-strict-check-ignores-iif-rules.md).
Release 0.1.0 and bee88f8 do not have it.

**Symptom:** A server sends a packet with a foreign source and a TTL of 1. After `create`, the router sends an ICMP error to that source; before, it does not.
The packet itself is not forwarded, and the kernel's ICMP rate limits apply.

**Cause:** `ip_forward` checks the TTL before the `forward` hook, which has the strict check.

**Proposed fix:** None was tried. A check in `prerouting` caused [lobbies-2](lobbies-2-strict-check-drops-bridged-traffic.md) and lobbies-3, which are worse.

**Test:** `test_a_spoofed_packet_causes_no_icmp_error` is expected to fail.
