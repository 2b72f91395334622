# A flood that only resembled an allow rule was not shed

**Found by:** a model tester (shedding).

**Symptom:** With a rule that allows GRE, an ICMP flood raised the sessions' median delay from 1 to 17 ms, and about half of the GRE packets were
lost. Floods that differed from a rule only in length or payload cost allowed packets too.

**Cause:** `AllowedPacketSelector` took every packet that the header screen could not exclude for an allowed one.

**Fix:** Unless the screen is certain, the selector parses the packet and asks the matcher for the first rule that allows or denies it.
A table by protocol comes first, because a second parse of 7 million ICMP packets per second cost sessions packets.

**Test:** `OverloadTest.ShedsAFloodThatOnlyResemblesAllowedPackets`.

**Cost:** A flood that passes the screen of such a rule is parsed and matched before it is shed.
