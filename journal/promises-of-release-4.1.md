# Checking the promises of release 4.1

[Release 4's record](promises-of-release-4.md) was made lighter after it failed. These independent records put back what it left out: subscribers are there while histories grow, and the telescope keeps its pace while the cluster heals.
They include exposures that are large enough to be matched at the owners, the watcher, mirrors, Kafka with a stock consumer, three sites with delay, and a promotion.

**None of these passed.** None showed a loss or a wrong answer, and each missed the minute on Kafka.

| commit | faults | what failed |
| --- | --- | --- |
| 92329bf4 | 234 | Kafka's minute, through the test's own consumer |
| 92329bf4 | 71 | Kafka's minute, through a slow take-over that was then mended |
| eb026872 | 298 | Kafka waited 137 s, and had not finished the last exposure. One healing took 95 s on starved cores. Two other alarms were the checker's own |
| eb026872 | 317 | Kafka waited 103 s. Streams from nodes waited at most 14 s beside a majority |
| cd2700f1 | 321 | Kafka waited 128 s, and 59 s in the cluster whose brokers were near. Streams from nodes waited at most 16 s |
| 4df7b2c4 | 364 | With the shorter take-over and the stricter rule on receipts, Kafka waited 98 s, and 54 s with near brokers. Streams from nodes waited at most 14 s |

The last four are [an open bug](bugs/kafka-far-take-over-outlasts-leaders.md). The two on eb026872 overlapped each other, on cores that were 80 to 89% busy.

## The method of the last four

Another author wrote their programs. Two clusters ran side by side for under half an hour: five nodes that were fed over HTTP each 0.8 s, and six in three zones, 30 to 150 ms apart, that the watcher fed each 5 s.
At the end all three sites were lost, and a mirror that was behind was promoted, grown to three nodes, and given faults.

The faults were kills, pauses, reboots, cuts of one way, one port or one zone, slow links, crashes at a sync or rename, and disks that were old, empty, flipped, full, slow, hung or failing.
Answers were held against a lone node with other tiles and no faults, and one alert in 400 against the uploads and the manual. Every exposure had to reach eight subscribers and Kafka without waiting through 60 s in which a majority was there.
The checker planted 67 errors in each cluster's record. It caught all but one, which Kafka's unfinished exposure hid.

The first load fell behind in a run without faults, so the two clusters' loads were cut 4.7 and 3.3 times. They were not changed after a fault run. No such control ran at full length.
A second reader found four of five later corrections to the test's programs as strict or stricter. The fifth took any checksum in a receipt after the loss. The reader's stricter rule passed all 104 such receipts of the two records on eb026872.

## Other faults

That reader also recorded runs on e46fd64a with power cuts that lose unsynced writes, nodes added and removed under faults, jumps of the clocks, and lost packets. Of 76 power cuts, 36 were seen to lose unsynced changes.
With 74 faults on five or six nodes, and 45 on three or four, every rule was kept and every planted error caught. A run of 28 faults on one node broke no promise, but tested too little to pass. None had far sites, faults of brokers or a promotion.

## What the long records do not judge

- A mistake that the lone node makes too, outside the sample.
- Stalls of under a minute, and a mirror's delay.
- `go-on`, restores, wrong clocks, and unsynced writes that are lost.
- Metrics and alarms, TAP, exports, the page, TLS and the limits on requests.
