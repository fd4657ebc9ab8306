# The rear held streams up while that saved no work

**Found by** an independent test of [the rear](../the-rear.md), before its release. No alert was wrong. The first four did not show on 5.0.0.

| how it showed | cause | fix |
| --- | --- | --- |
| Eight streams by time, in a backlog of small exposures, hung all streams of a node for good | Each cuts its own sheets, so the same rows weighed several times, and the horizon held the rear itself | Rows count once, and the horizon never holds the stream that it is counted from. One that stands still for 10 s is left behind, whatever the cause |
| A filter waited 36 s for a whole stream that was in a pile-up | Sending page by page counted as the node's time | It counts as the reader's |
| Forty readers that never read delayed a plain stream by 15 s | Each had its own half second of grace, in turn | Time that is lost so opens the horizon, for three times as long |
| On a full disk, a stranger who kept reading one old exposure kept all 20 s late | A block that a stalled reader lost made everybody wait for any stream behind the rear | Only a loss for one who reads counts, and only a stream whose range goes on is awaited |
| Filters that came back minutes late stopped the live streams for 20 s | They were awaited from 45 s back, which no wait of 20 s can make up | Only one that began to catch up from under 30 s back is awaited |

The suite also found that a rear from an idle moment made new replays count as live. With no prompt stream, the newest exposure is now the measure.

**Tries that failed.** We first took the lost time out of each reader's grace, which still left 4 to 6 s. And a bound of 20 s on the awaited stream left out one that a wait would have saved, which `RecoveryTest` showed.

**Tests.** `RearTest` has the first, third, fourth and fifth, and `RecoveryTest.aWholeStreamThatPagesThroughAPileUpHoldsUpNoFilter` the second. Each fails with its fix taken out.
The first four scripts pass on the final code. The fifth passed on an earlier form of its fix, with the bound of 20 s, and its replays still lost ground.
Nobody has yet tried to break these fixes.
