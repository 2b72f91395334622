# The thinned mirror omitted the handshake of a retrying client

**Found by:** a model tester.

**Symptom:** After 8 s of unanswered retries, 0 of 20 DDNet clients got a strong session, and the others had none for over 3 s.

**Cause:** The retries used up the client's 15 copies, and only a silence of both directions restored them.

**Fix:** A packet whose own direction was silent for 2 s restores the copies of both.

**Test:** `CopiesTheHandshakeOfAClientThatHasBeenRetrying`.

**Cost:** A one-way stream with a reply every few seconds gets up to 15 more copies per reply.
