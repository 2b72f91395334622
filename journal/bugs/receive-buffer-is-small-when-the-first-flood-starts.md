# A filter's receive buffer was still small when its first flood started

**Found by:** a model tester (overload). `docs/filtering.md` says that the buffer holds at least 300 ms of up to 1.3 GB/s.

**Symptom:** A filter pauses for 130 ms as its first flood of 900,000 packets of 1,400 bytes per second begins. With a BFD interval of 100 ms it stays in use.
Its socket overflowed, and sessions lost 1,787 and 1,901 packets in two runs of 17fe8776, and 2,072 with 503db637. The same pause 3 s into the flood lost none, in two runs.

**Cause:** `ReceiveBufferSizer` followed the bytes that the worker had read. Until then the buffer had 64 MiB, which holds about 100 ms at that rate.

**Fix:** The buffer has 256 MiB from the start. The size that follows the input applies only from a backlog of 300 ms until the queue is empty.
The case lost 0 and 0 packets, alternating with 1,791 and 1,895 of 7d647803.

**Rejected by arithmetic:** A fixed size without the sizer. A worker that reads 400,000 single packets per second, at about 800 bytes of kernel memory each,
would delay every packet by 1.6 s in a lasting overload, instead of 0.4 s.

**Test:** `SocketQueue.HasItsLargestReceiveBufferBeforeTheFirstRead` and `ReceiveBufferSizer.LimitsTheSizeFromAnOldBacklogUntilTheQueueIsEmpty`.
The alert test's `overflow_sockets` needs 600 MB instead of 240 MB to overflow a paused filter.

**Cost:** The queue of a paused filter can take 512 MiB per worker, also before its first fast flood.

**A regression of that fix,** found by a model tester: after a pause of 0.7 s with a BFD interval of 300 ms, the buffer was reduced below its content, and the running filter dropped 9,296 to 22,424 packets of sessions.
It now keeps a capacity of 1.5 times its content. `ReducesItsReceiveBufferAtAnOldBacklogButKeepsRoomForInput` fails without that, and again checks that the socket gets the sizer's result.

**A second regression, open:** after a pause of 1.5 s with a BFD interval of 1 s, at 350,000 single packets per second, the larger queue keeps the filter overloaded. 66% of joins succeed instead of 97%, and up to 12,337 packets
of sessions are lost or over 1 s late, in three pairs of runs by a model tester. The default BFD interval, batched input and a pause of 0.7 s pass. The fix stays, because the old bug lost packets with the default settings.
