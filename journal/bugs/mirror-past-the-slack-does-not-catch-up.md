# A mirror past the kept files copied some shards again and again

**Found by** an independent test of the log and of mirrors.

**How it showed.** With `log-slack-mib=2` and a steady load on busy cores, a mirror that was away for 30 s had published nothing 100 s after its start.

**Cause.** A busy upstream offers only a few shards at a time, and each copied shard soon met the next gap. The turn moved only past a batch's first shard, so these went before shards that had had no copy. Over half of the copies were such repeats, and a mirror serves only what all its shards hold.

**Fix.** A mirror copies in rounds, each shard once. Moving the turn past the whole batch lost, since the upstream narrows a batch after it is chosen. A node serves each shard by itself, and keeps its order.

| one run each; three nodes, the mirror and the sender share three cores | 100 s after the start | ready after |
| --- | --- | --- |
| before | nothing is published, and 67 of 256 shards are current | not watched |
| in rounds | nothing is published, and 148 are current | not watched |
| in rounds, watched for longer | it has just published 227 more exposures | about 300 s |

**A second cause.** The finder's script wants it ready within 100 s, and still failed. The last row is from a copy that waits 330 s. A node rested seven times as long as it worked on public copies while exposures flowed, to [protect live alerts](../mirror-intake-and-first-copy.md). That counted on a pause, which never came.

| rest after a page; one run each, on four busy cores | ready after |
| --- | --- |
| **seven times as long** | 99 s |
| as long | 66 s |
| none | 33 s, at the end of its warm-up |

**Its fix.** Rests are paid from a credit of up to 5 s, which pages earn between exposures (`CopyRests`). So at a telescope's pace nothing changes. Without credit, a copy still gets one page at a time, but rests only while alerts are over 10 s late, or no leader says whether they are.

| the finder's script, on three cores | ready after |
| --- | --- |
| before | over 104 s, when 5 of 256 shards were current |
| now | 59 and 60 s |
| its control, which needs no copy | 51 s |

Three subscribers on top of that overload those cores. They waited up to 25 s while the mirror caught up, and 18 s in the control, whose run is shorter.

**Options that lost.** Resting only when alerts are late would slow every exposure of an ordinary night. A flag by which a mirror says that it is serving nothing could be sent by anyone.

**Cost.** A shard whose copy fails waits for the end of the round. While exposures leave no pause, public copies may take about a core for each node that they ask.

**Not explained.** A fault run on shared cores, which also killed and paused its mirror, once had that mirror's stream 96 s late. The mirror's log was not kept. In a run of 50 faults on three nodes with this fix, its worst wait was 23 s.

**Tests.** `MirrorSimulationTest.noShardIsCopiedAgainWhileOthersAwaitTheirFirstCopy`, and `CopyTurnsTest.exposuresThatLeaveNoPauseHoldACopyBackOnlyWhileAlertsMayBeLate`, which counts pages and reads no clock.
