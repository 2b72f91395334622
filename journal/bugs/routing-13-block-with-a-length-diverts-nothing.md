# routing-13: a block for every server with a `length` diverted nothing

**Found by:** a model tester (routing).

**Symptom:** Every packet of the blocked session passed at an on-demand address.

**Cause:** Each session was tested with one made-up packet of 100 bytes.

**Fix:** Sessions are matched by addresses, ports and protocol alone, as the manual says.

**Test:** `PlannerTest.BlockForEveryServerDivertsWhateverItsConditionsOnPackets`.
