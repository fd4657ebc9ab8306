# A replica that is slow for another cause keeps its readers

**Open. Found by** an independent test of [the fix for slow disks](slow-reading-disk-delays-streams-on-sound-nodes.md), which saw that its test had become narrower.

**How it shows.** A replica that takes a second for each call stays the first choice, unless its link or its disk is what is slow. Starved processors would do that. It has shown only in a test, and not on real nodes.

**Cause.** A replica is passed over for a cause that can be measured, or once a call takes 2 s, or 15 s for a stream that is behind.

**Not built.** Racing a second replica now and then would cover any cause. But a sound owner that is merely busy would lose too, and its rival would then read all its histories again.

**Test.** `ReplicaCallsTest.aReplicaThatAnswersEachCallJustInTimeIsPassedOver` is expected to fail.

The new delivery does not change this. A block is read from one replica as a chunk was, and a rival would still have to read all its histories again.
