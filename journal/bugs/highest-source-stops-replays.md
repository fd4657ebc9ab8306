# One detection of chip 255 and source 1,048,575 stopped replays

**Found by** two independent tests, of saving and of limits, as `highest-source-stops-replays` and `highest-source-breaks-replays`. Each replay over that exposure was cut after 45 s, and the node's other replays got nothing meanwhile.

**Three causes, each mended.**

- `HeadLookup` took "past this alert" for its id plus one, which here is in the next exposure. It now searches for the first row after the alert.
- A page of the head log that lacked a row failed the request, though the log is only a cache. The rows are now walked from the store, and the node logs an error.
- A request whose handler met a bug was asked again for 45 s, like a passing fault, and kept its turn among the few loads of late streams. A reply now says that it was a bug, and once every replica has said so the request fails at once. An I/O error still counts as passing. Release 5.0 reads the new reply as the old one.

**The same mistake elsewhere.** [Resuming](resume-after-the-highest-id-repeats.md). Every other `+ 1` that we found is on an exposure's id, of 35 bits, or an object's, of 62, and stays a bound that is never packed into an alert's id.

**Tests.** `SimulationTest.andWithTheLowestAndHighestIds` runs the simulation with the lowest and highest chip, source, object and exposure, to whole and to filtered streams. It fails on the old code. `ReplicaCallsTest.aRequestFailsAtOnceOnlyIfEveryReplicaMeetsABug`.
