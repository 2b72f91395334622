# sanitize-1: the tracker's test fixture frees a datagram that is still in use

**Found by:** AddressSanitizer, in `tracker_test` of 7d647803.

**Symptom:** `ProbeReplies.OfOneServerDoNotDisplaceThoseOfAnother` reads freed heap memory. Without a sanitizer it passes.

**Cause:** `TestTracker::mirror_packet` passed a temporary datagram, and the `ProbeReplyCollector` refers to a batch's datagrams until `take_replies`.
The product is not affected: `TrackerWorker::process_payloads` takes the replies before it returns.

**Fix:** The fixture keeps its last datagram.

**Cost:** None.

**Tests:** The same test, under `scripts/sanitize address,undefined`.
