# strangers-slow-publishing

**No fault: it does not come near the minute. Found by** an independent reading of [the cost of sending](../cost-of-sending.md#beside-floods), where 300 JSON streams with no token made publishing take twice as long.

**The attempt.** `bench-floods --clients 2000 --exposures 3`, which is the most clients that it allows, against one node with the default settings on four cores. The clients had four others. Each row is one run, and publishing had taken 0.030 s alone.

| flood | upload, times its usual | publishing | a plain live reader's worst wait, s |
| --- | --- | --- | --- |
| `live-json` | 1.5 | 1.6 | 1.6 |
| `live` | 1.9 | 1.4 | 37 |
| `replay-where` | 1.0 | 1.5 | 0.6 |

So nearly seven times the clients cost publishing no more, and it stayed under 0.05 s. Streams put no task on a thread that saves or decides, and their own pools have fixed sizes. More streams make longer queues, and take no more of the cores.
We did not try a crowded exposure or the limit of 12,288 streams.

**What strangers can cost is a whole stream's share of the sockets.** The reader that waited 37 s was one of 2,001 that shared 5.4 GB/s equally. By arithmetic, about 3,300 such clients would take it past the minute on that node.
An operator can [limit them](../../docs/operators/runbook.md#limit-a-subscriber).

**Half of the cores, or a thread for each?** Release 3.1 kept costly filters and rendering to half of a node's cores, and 4.0 gives them and the streams that are behind a thread for each. The second is right.
Those threads have a niceness of 10, so on a full core one gets a tenth of the time of a thread that publishes, and a third of one that delivers. That bounds the harm, as the table shows.
A cap would leave half of the cores idle beside JSON subscribers that are late, or a crowd that is catching up. It may be why 3.1 had a ratio of 1.4 where 4.0 had about 2, which we did not test. That difference is some tens of milliseconds.

**A second reader's verdict: not refuted.** The audit also named two costs that this attempt left out: Arrow, and ordered rows. We ran 300 clients of each at `--scale 0.1`, on two cores that they shared with the node. Publishing took 0.028 s alone.
It took 0.97 times that beside `live-arrow`, and 2.03 times beside `objects-table`. A plain reader waited at most 0.8 s. So the target of 1.5 is missed, and the minute is not near. Each is one run.
At full scale, `objects-table` had no result when we stopped it after 90 s. We did not try [wide, long alerts](a-wide-long-alert-in-arrow-unpacked-every-column-for-each.md).
