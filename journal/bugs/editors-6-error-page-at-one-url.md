# editors-6: a bare address at one of several URLs replaces its prefixes (open)

**Found by:** a model tester.

**Symptom:** One of two URLs answered with one address. The feed lost that URL's 100 prefixes without a confirmation.

**Cause:** `find_feed_hazards` compares the union of all URLs, and the set does not record which URL gave a prefix.

**Fix:** None yet.

**Test:** None: it needs an HTTP server.
