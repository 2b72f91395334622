# A filter's receive buffer is still small when its first flood starts (open)

**Found by:** a model tester (overload). `docs/filtering.md` says that the buffer holds at least 300 ms of up to 1.3 GB/s.

**Symptom:** A filter pauses for 130 ms as its first flood of 900,000 packets of 1,400 bytes per second begins. With a BFD interval of 100 ms it stays in use.
Its socket overflows, and sessions lose 1,787 and 1,901 packets in two runs of 17fe8776, and 2,072 with 503db637. The same pause 3 s into the flood loses none, in two runs.

**Cause:** `ReceiveBufferSizer` follows the bytes that the worker has read. Until then the buffer has 64 MiB, which holds about 100 ms at that rate.

**Fix:** None yet. Only queued packets take memory, so a filter could ask for 256 MiB from the start, without the sizer.

**Test:** None yet.
