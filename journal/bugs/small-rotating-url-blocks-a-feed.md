# A small rotating URL blocks a feed's update until it is confirmed (open)

**Found by:** a model tester (checkt-1). It is a regression of 3bc6c678, and a cost of [this fix](two-line-message-at-one-feed-url-needs-no-confirmation.md).

**Symptom:** One of a feed's two URLs replaced its 3 addresses by 1 new one. The whole update, from 403 to 411 prefixes, was refused (2 of 2 runs). With 3 new addresses it passed.

**Cause:** `refuse_replaced_parts` applies `max_change_percent` to every part with a recorded size, however small.

**State:** Open. The feed keeps its old list until `seawall rules update-list NAME --confirm`.

**Test:** `test_a_small_rotating_url_that_shrinks_stops_no_update` is expected to fail.
