# ci-1: a filter counted no invalid first packet under a flood

**Found by:** continuous integration, on 8119387. The test had passed on 435f729.

**Symptom:** For 30 s of a flood behind BIRD, at least one of three filters counted no `invalid_first_packet`. The router's routes did not change.

**Cause:** The test's flood could fall below the documented threshold. Invalid first packets are restricted from about 500 attempts per second at a service,
and a filter takes its own load for an equal share of the site's. `send_flood` offers each UDP service 750, so a filter needs about a fifth of them.

- The router hashed the flood's 64 sockets at random. In 75 floods, one filter got only 11 sockets, and dropped no such packet in 30 s. All with 13 or more did.
- The sender had a lower priority than the nodes. With five sites on five cores it sent 3,700 to 5,000 packets per second instead of 9,000.

The suspected `may_be_client_or_reply` does not apply to the reflection: that goes to closed ports, where it counts as `closed_port` or as a reply.

**Fix:** The flood has 512 sockets and runs at nice -15. Its packets, its rate and all assertions are unchanged, and so is the product.

**Test:** Both tests of `test_real_clients.py` have lost their marks. Each passed 16 times in a row, two at once on five cores.

**Failures on overloaded cores:** With the fix, the wait never timed out in 35 more runs of the flood test, three or four at once on five cores. Three of them failed later:

- Twice the Teeworlds client timed out. In captures of two such timeouts, it sent nothing for over 10 s although the server's packets reached it.
  Without software rendering, that happened in none of 20 runs.
- Once a TCP client was reset while the filters' workers were starved. In the same conditions, 48 of 4,192 connections were. All eight captures that were read show
  two valid SYN-ACKs with different sequence numbers, and then the server's RST in answer to the client's acknowledgement of the first.
  So both a SYN and its retransmission arrived, late. Presumably the flooded listener answered one with a cookie and the other from its queue.

The reset fails a comparison. It may be the one that failed earlier with twelve runs at once, which was not recorded.
