# One replica's slow disk delays the streams of sound nodes

**Open.** **Found by** an independent test of [the fix for slow links](slow-replica-delays-streams-on-sound-nodes.md). Each read on one of five nodes took 50 or 80 ms. A reader on another node waited 16 to 31 s for a backlog, against 7 to 9 s. In three runs on shared cores it waited over a minute.

**Cause.** A replica that is slow before it answers is passed over only if one call takes 2 s, or 15 s for a stream that is behind.

**To try.** The caller cannot tell a slow disk from a busy owner, but the replica can time its own reads. It could say in its heartbeat that they are slow, as it does for its syncs, and callers would then rank it last.

**Test.** `ReplicaCallsTest.aReplicaThatAnswersEachCallJustInTimeIsPassedOver` is expected to fail.
