# Checking the promises of release 5

[No record of release 4.1 passed](promises-of-release-4.1.md), since each missed the minute on Kafka. In release 5 the nodes serve Kafka themselves. It also has manifests, chips over HTTP, timelines and recipe 4.
A tester who wrote none of it listed the promises, recorded clients under faults, and judged the records with programs that share no code with skytile. Those programs are not in the repository.

**Neither record showed a loss or a wrong answer. Neither passed, because Kafka's consumers missed the minute**, for [four causes](#what-was-found), of which two remain. Over HTTP, 99% of alerts came within 20 s in every cluster, and the worst wait was 62 s.
Both records ran on a machine that other work kept full, so their waits are longer than a survey's own machines should give. No record ran on idle cores.

## The promises

They come from the survey's requirements, the public contract and the manual. The first record is of 7930d3a8, and the last of f58e74f8.

| | promise | how it was judged | first record | last record |
| --- | --- | --- | --- | --- |
| 1 | An acknowledged exposure is saved whole, and is never lost | The survey's list against every acknowledgment, before and after a promotion | kept | kept |
| 2 | A refused request saves nothing. A repeat is a 200, other content a 409, an upload out of turn a 425 and a bad row a 400 | Such uploads each second, beside the telescope's | kept | kept |
| 3 | An exposure has one receipt, and a resend with it gives the same alerts | All receipts, and the exposures that the promotion lost | kept | kept |
| 4 | Chips give the alerts of a whole upload. An acknowledged chip is in its exposure, a deadline is never cut short, and a late chip is a 409 | Eight workers that chose nodes at random, of which one was sometimes dead | kept | kept |
| 5 | The watcher sends only what a manifest shows to be whole, in the order of `previous`, through any outage or restart | Files and manifests written in pieces and in any order, for exposures and for chips, with gaps in the ids | kept | kept |
| 6 | Each detection gives exactly one alert, with its id and its values | Every alert against the uploads | kept | kept |
| 7 | Each detection has the one object that recipe 4 gives, at tile edges too | Every `objectId`, `isPrimary` and `matchConfidence` against a reference | kept | kept |
| 8 | A history has all earlier detections and nothing later | Every history's bytes against the reference | kept | kept |
| 9 | The summary, `score` and last limit follow their formulas | Every alert, to two parts in a million | kept | kept |
| 10 | Every delivery has the same bytes, on any node or mirror, in any codec, over Kafka and after a promotion | A checksum of each delivery. For JSON and Arrow it covers the ids, the flux and the history's ids | kept | kept |
| 11 | A stream has the fixed order, and resumes anywhere with no gap or repeat. A reader that stalls or lags loses nothing | Each connection against the exact slice that it asked for | kept | kept |
| 12 | A filter, a watchlist or a catalogue passes just the alerts that it should | Nine filters, worked out from the reference | kept | kept |
| 13 | Parts are disjoint, and an object stays in one | Whole replays in 3 and in 8 parts | kept | kept |
| 14 | `Progress` never comes early, and a cut never looks like an end | Every such record, and every end | kept | kept |
| 15 | A node is never stale, and never denies what was published | Look-ups of alerts, objects, exposures and status, against what a reader already had | kept | kept |
| 16 | A mirror gives no wrong answer, and is ready only if it has what the cluster had 15 s ago | The same look-ups, and its streams | kept | kept |
| 17 | A withdrawal is durable and shows at once. It counts from the next exposure, and changes no earlier alert | Withdrawals under faults, and one that the promotion lost | kept | kept |
| 18 | The camera, catalogues, groups, topics and columns are as durable as exposures | Topics and a column were declared under faults, and all were used after the promotion | kept | kept |
| 19 | Notices come in order and none is skipped, over HTTP and Kafka | Two followers against the final list | kept | kept |
| 20 | A promotion forks the survey. Uploads then need receipts until `reopen`, and a lost position needs its digest | Seven requests after each promotion, and the live readers | kept | kept |
| 21 | A Kafka record has the alert's key, time, schema and partition | Every record | kept | kept |
| 22 | Offsets are dense and the same on every server, never name another alert, and jump at a fork. A lost one resumes at the fork | Offset less rank is one number for each partition and timeline. Seeks by time | kept | kept |
| 23 | Committed offsets survive what exposures survive | Commits that were read back, and where a group began after each rebalance | kept | kept |
| 24 | A stock consumer gets every alert, and first gets each object's in order | Nine or ten consumers or groups, to the last exposure | **missed** by the far Java consumers, and one kcat had not finished | kept |
| 25 | The cluster heals by itself | Well again within 120 s of each round of faults | kept | kept, but for [a starved start](#the-last-record) |
| 26 | Alerts come within a minute while a majority is there | Every exposure, for ten live streams | kept | kept as worded. One wait of 62 s **failed** the stricter rule |
| 27 | The same over Kafka | Every exposure, for those of them that read from the nodes | **missed** | **missed** |

## The method

Several clusters ran side by side on one machine. Each had two mirrors, and each process had its own network and its own small ext4 disk, which was kept in memory.
One kind of cluster had three or five nodes, and was fed over HTTP. The other had six nodes in three sites, 30 and 150 ms apart, and was fed by the watcher.
Nodes had 1 GiB, no warm-up and 32 shards. They flushed at 2 MiB or 20 s and kept 8 MiB of files, so that merges, deletions and copies of shards happened often.

**The load.** An exposure came each second over HTTP, which is about 1,200 detections a second, near the survey's mean. The watcher got one each 1.5 or 2 s. Most had about 600 rows, one in 25 had 11,000 and one in 200 had 40,000.
The fields lay on tile edges, on a corner of three faces, at RA 0 and at the pole. They had close pairs, twins, moving stars and shifted chips. The sky kept its pace through every fault.

**The readers.** Twelve live streams used all three formats, and two of them read from mirrors. Four more stalled or stayed away for up to 150 s, and four asked for ranges anywhere in the past.
Kafka's consumers had the manual's settings. They were librdkafka 2.3 and 2.13 with both group protocols, Java 4.4, kafka-python, aiokafka and kcat. One group had two members and a login, and its members were killed.

**The faults** came in rounds of one to four, about every 25 s, and most rounds hit the leader. They were held for 1 to 20 s, and a few for 75 s.

| kind | faults |
| --- | --- |
| processes | kills, stops, freezes and stutters; a kill of all nodes |
| links | cuts from all or some peers, or from clients too; calls that pass only one way; a cut of the log's port; slow links |
| power | of one node, a site or all nodes, also just before or after a sync or a rename. The file system was shut down without a flush, so unsynced writes were really lost |
| disks | empty, old, flipped, full, slow and failing |
| sites | one was cut off, killed or lost power |

At the end a mirror was cut off, and an exposure was withdrawn. Then all nodes were lost, and the mirror lost power and was promoted. It took the lost exposures and the order again, grew to three nodes, and had more faults.

**The reference** is recipe 4 and the alert's formulas, written from the manual alone. It agreed with the product on its first run, so the manual does state the rule in full.

**The minute** was judged more strictly than it is promised. One exposure that waits 60 s fails it. The clock runs whenever at most one node or one site is under a fault, and a node counts as back once its process is launched.

## The first record

It has five clusters, all on 7930d3a8. Other work kept the machine's 32 cores 97 to 99% busy, at a load of up to 524, and a node could take 45 s to start.

| nodes | faults | alerts | worst wait over HTTP | over Kafka, before the promotion | over Kafka, in all | median load |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 70 | 1,452,010 | 20 s | 68 s | 318 s | 266 |
| 6, three sites | 73 | 674,545 | 11 s | 131 s | 211 s, and one never finished | 264 |
| 3 | 51 | 1,402,602 | 21 s | 46 s | 299 s | 269 |
| 5, shards moved after 15 s away | 76 | 1,118,254 | 48 s | 319 s | 319 s, and one had not finished | 179 |
| 6, three sites | 64 | 583,652 | 15 s | 39 s | 39 s, and one never finished | 176 |

That is 334 faults, 4,525 exposures, 55 million deliveries over HTTP, 35 million Kafka records, 24,000 look-ups and 185 withdrawals. Of 107 disks that lost power, 95 came back with other files or sizes than they had shown.

## The last record

It has three clusters, on f58e74f8, after which main code had not changed when this was written.

| nodes | faults | alerts | over HTTP, 99% and worst | worst over Kafka, before the promotion | worst over Kafka, in all | median load |
| --- | --- | --- | --- | --- | --- | --- |
| 5, shards moved after 15 s away | 159 | 1,498,542 | 8 s, 62 s | 112 s | 151 s | 180 |
| 6, three sites | 108 | 935,705 | 18 s, 22 s | 31 s | 143 s | 159 |
| 3 | 89 | 1,244,631 | 9 s, 42 s | 71 s | 114 s | 167 |

That is 356 faults, 3,175 exposures, 39 million deliveries over HTTP, 25 million Kafka records, 15,600 look-ups and 127 withdrawals. The promotions lost 27 exposures, and all came back with the same bytes.
Of the faults, 137 hit a leader and 59 a mirror. They include 28 kills, 68 freezes and stutters, 128 cuts of links, of which 41 were one way, and 20 empty, old or flipped disks. A site was lost 9 times.
Of 69 disks that lost power, 62 came back changed. Consumers and the watcher were killed 39 times more.

The wait of 62 s ran across a power cut of all five nodes, at a load of 237. They took 34 s to start and be let in, and were well 28 s later. It touched 0.07% of the alerts, where the promise allows 1%. The test's rule allows none, and was not changed.

**A first start of this record failed, and was stopped.** It began beside the full test suite, at a load of 537, and its twenty JVMs got five cores. A node took over a minute to start, and two clusters were not well 120 s after their first fault. It had four faults, and was not judged.
The record above began again with a larger share of the cores, and with [two changes](#changes-to-the-test).

## What was found

**A far Java consumer that is behind stuck for good.** The manual advised `request.timeout.ms=5000`. Java's default receive buffer carries about 0.4 MB/s at 150 ms, so a full fetch timed out and was asked for again, for ever.
Three such consumers then read one far mirror for 40 s. With the manual's settings one got 3,806 records and stuck. With the default timeout one got 51,370. With `receive.buffer.bytes=-1` one caught up in 10 s, and got 180,892. The manual now gives that setting, and with it the far consumer finished the last record.

**A group on the classic protocol waited as long as leaders kept changing.** After an outage of over 45 s, librdkafka gives up its membership and joins anew. The coordinator first waited 45 s for the old member, and each new leader started that wait again.
With a new leader about every 30 s, two groups got nothing for 319 s. That wait is [now 10 s](bugs/classic-group-waits-under-each-leader.md).
One of those groups was in that wait again when its record ended, 34 s after the last fault. In the last record such groups waited about as long as the others.

**After a promotion, a group reads its whole topic again.** Commits are not in a mirror, and a consumer must restart to learn the new address. So new alerts waited for up to 318 s behind a million old ones, and that grows with the survey.
The manual had said that consumers get only the exposures past the fork again. That holds for one that keeps its own offsets, and the manual now says so.

**A node serves no new record of a topic until it has counted that topic's past.** After the last record's promotions, even the consumer that kept its own offsets waited 94, 104 and 147 s, while streams over HTTP went on. From 1 to 11% of each consumer's alerts were over a minute late.
In a trial at three times the pace, with a load of over 400, it was six minutes. Most of Kafka's waits of over a minute before the promotions followed a loss of all nodes, and they ended up to 85 s after HTTP's.
The likely cause is that counts are stored only after about five minutes of a process's life, and are made again at the priority of a replay. The last record's mirrors seldom lived that long. In the first record's first three clusters they had, and that consumer went on within about 30 s. This was read from the code and the times, and not proved.

## Planted errors

Errors were planted in a record one at a time, and each had to raise a new complaint under its own rule. They include a lost exposure, a changed field, a skipped, swapped or repeated alert, a stale look-up, a shifted offset, a lost commit and a stall.
Four clusters of the first record got 95, 88, 96 and 89 of them, and those of the last got 96, 89 and 96. Together they cover all 38 rules of the checker. All were caught.

## Changes to the test

- The first three clusters ran with only the JVM's first compiler, to save cores. That seems to have made replays several times slower, so the next two had the default. After its starved start, the last record's two larger clusters had only the first compiler again.
- After that start, four in ten rounds on single nodes had only faults that need no restart. That made the mix lighter, so that the starved machine could get through 200 faults. The pace and the readers stayed.
- The watcher's pace was 2 s in place of 1.5 in its second cluster. It sends one exposure at a time, which takes up to 1.3 s across sites, and it was 230 exposures behind at the end. That record was judged up to the last one that was saved by then. That was a lighter load, though no promise covers the wait before an acknowledgment. The last record had 1.5 s again, and waited for the watcher.
- The wait for readers at the end was raised, from at least 30 s to at least 60 s.
- Three alarms in trials were the checker's own. A topic that is made after a fork rightly has the new timeline throughout. `reopen` counts from when the command ends. A repeat of a lost exposure may get a 425 until it is back.
- The last record's Java consumer had the manual's new setting, and a consumer with a `group.instance.id` was added.
- In the last record the checker also complained of 50 answers of 401, within two seconds. The test had sent the old cluster's token to the promoted node, so they were right.
- No second reader checked these changes.
- One trial emptied one of three voters and rebooted another. The cluster waited for an operator, as the manual says, so the records leave out that pair.

## What was not tried

- The survey's real size: billions of objects, exposures of 400,000 rows and 300 subscribers. No cluster had over six nodes.
- Restores, `go-on`, `skip`, removing a node, upgrades, and a fork whose lost exposures are given up.
- Wrong clocks, lost packets, TLS, and times that are out of order.
- A missing sync of a folder, which ext4's journal can hide, and disks that tear a sector.
- `outburst` was only compared between deliveries. Queries, TAP, exports, regions, stripes, MirrorMaker and skytile's own subscriber clients were not used.
- A mirror's delay was measured and not judged. It reached 60 s over HTTP, and 157 s over Kafka.
