# lobbies-4: after an edit of `server_interface`, the former interface loses its strict reverse path check

**Found by:** a model tester (lobbies). It is a regression of the fix of [sockets-1](sockets-1-strict-check-lost-after-a-flush.md).
Release 0.1.0 never changed that interface's `rp_filter`.

**Symptom:** A router has `rp_filter=1`. After `create`, an edit of `server_interface` and another `create`, 20 of 20 datagrams with a foreign source
reached the Internet from the former interface. Without the edit, or at bee88f8, none did. The former interface also keeps its mirror.

**Cause:** `allow_server_replies` rebuilds the nftables check for the two configured interfaces only, and the former one keeps `rp_filter=2`.

**Fix:** `allow_server_replies` also covers every interface that a `nop` rule or the previous nftables table names. The former interface's mirror
stays, since servers may remain there.

**Test:** `test_create_keeps_the_strict_check_of_a_former_server_interface`.
