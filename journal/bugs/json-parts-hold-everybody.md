# Narrow parts as JSON held up every other subscriber

**Found by** an independent test of [the last fix of the rear](one-clients-stream-holds-everybody.md), before its release. No alert was wrong.

**How it showed.** One address read 1,000 narrow live parts as JSON, and reread the last exposure on 50 connections. Others then waited over 75 s for a crowded exposure, on a node of four cores. On 5.0.0 they waited about 4 s.

**Cause.** Streams that render histories take their steps on spare cores. Those parts held all the memory for chunks while they waited for one. Their siblings, which waited for that memory, were waiting for the node, and so were the rear.

**Tried.** We first counted such a stream's steps as its reader's time. The others still waited until the script gave up, in two runs, since the siblings were not stepping. A trace of the streams' states showed the memory.

**Fix.** A stream whose histories are rendered or compressed is never the rear. Rendering costs more than building, so waiting for it saved little. The others then waited 3.5 to 5 s, in three exposures.

**Cost.** On a late node, such streams rely on the spool's files, as slow readers do. No night was run with them.

**What stays.** In that test, 1,000 narrow parts as plain Avro beside 50 rereaders made the others wait 19 s, in one run on a busy machine.

**Test.** The case `rendering` of `RecoveryTest.strangersDoNotHoldUpManyFiltersInABacklog`, whose filters wait 22 s if that stream counts. It has no such memory, and so passed with the first try too.
