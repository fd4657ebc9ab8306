# streams-behind-wait-for-all-further-back

**Open.** It costs time, and no alert.

**Found** by an independent test of [the fix that gathers such streams](streams-that-fall-behind-never-catch-up.md). One client's 24 parts woke 230 exposures behind, and took 18 s for their 12 GB.
Another client's filter was 20 exposures behind. Its 21 MiB took 14.2 s, until the parts had all finished. On a new connection nearly the same filter took 0.3 s.

**Cause.** Among streams that have been live, the furthest back always gets its sheets and chunks first, whoever its client is. Nothing bounds how far back that is.

**Tried.** One turn in eight for chunks, and one more call at a time for sheets, went to whoever had waited longest. Each figure is one run on a shared machine.

| | the filter | 150 scattered streams catch up | built in `ConvoysTest`, which allows 3 times the stream |
| --- | --- | --- | --- |
| **from the rear alone** | 14.2 s | 134 core-seconds, 16 GB built | under 3 |
| with those turns | 4.4 s | 204 core-seconds, 20 GB built, though one reader had given up | 3.25 |

**Why it stays.** Those turns undo part of the gathering, on a node that is already short of cores. Giving them only to narrow streams was not tried.

**Test.** `StockTest.aStragglerDoesNotWaitForAllWhoAreFurtherBack` is expected to fail.
