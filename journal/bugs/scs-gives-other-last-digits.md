# `/v1/scs` gave an anchor with other last digits

**Found by** an independent test of the clients, before 4.1.0's release. For 79 of 200 objects, `ra` or `dec` differed from those of `/v1/objects` in the last bits, so a join on them failed. 4.0.0 agreed with itself.

**Cause.** When all cones came to be measured from the position that users see, this route also printed the direction that it measured from. So the position went to a vector and back.

**Fix.** It prints the anchor itself. No other answer turns an anchor's vector back into a position.

**Test.** `RoutesEndToEndTest.conesAtRaZeroAndThePolesAgreeWithBruteForce` now compares each row with the object's look-up.
