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

**What stays.** The finder's script wants it ready within 100 s, and on those cores it still fails. The last row is from a copy that waits 330 s. A node rests seven times as long as it works on public copies while exposures flow, and that is most of what is left:

| rest after a page; one run each, on four busy cores | ready after |
| --- | --- |
| **seven times as long** | 99 s |
| as long | 66 s |
| none | 33 s, at the end of its warm-up |

The rest stays, since it [protects live alerts](../mirror-intake-and-first-copy.md) from copies that need no token. To try next: rest for a page's processor time, and not for its time in queues. No test shows this, since the simulation has neither the rests nor busy cores.

**Cost.** A shard whose copy fails waits for the end of the round.

**Test.** `MirrorSimulationTest.noShardIsCopiedAgainWhileOthersAwaitTheirFirstCopy`.
