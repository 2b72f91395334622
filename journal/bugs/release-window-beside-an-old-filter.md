# Split datagrams of a fast source are lost in a rolling upgrade from f719d86

**Found by:** a model tester, on commit 1b26e35c, with a loopback cluster of three filters and a mock router and server.

**Promise:** A rolling upgrade and its rollback lose no packet of a session.

**Symptom:** One address sent 10.5 MB/s in datagrams of 11 fragments. The first fragments reached two new filters, and the others one of f719d86. Of 2,400 datagrams,
65, 105 and 434 were forwarded only in part. At 300 datagrams of 4 fragments per second none was lost, but the median delay was 104 ms instead of 3.

**Cause:** The old filter acknowledges no release, so each `ReleaseWindow` holds 512 KiB, and the old filter evicts at `kSourceSizeMax`.

**Controls:** No loss with only old or only new filters, with one filter for the first fragments, or at 7.9 MB/s.
