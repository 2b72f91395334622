# editors-4: a silent publisher delays other list updates (open)

**Found by:** a model tester.

**Symptom:** While one `update-list` waits for its publisher, another one waits for up to 20 s. With f719d86 it took 0.1 s.

**Cause:** A download reserves 256 of the 384 MiB of the request budget before its first byte (read, not confirmed).

**Fix:** None yet. The reservation should grow with the reply, without a deadlock between two growing downloads.

**Test:** None: it needs a running node.
