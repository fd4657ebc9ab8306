# Fault tests on real machines

## The problem

The simulation has no Raft library, no TCP and no kernel. We needed to see the promises hold, from the clients' side
alone, on real processes and on separate machines.

## The rig

Three clusters side by side, each of five virtual machines with 4 cores, and a client of its own that ran `Soak`. Links
were tunnels with a 2 ms round trip. An exposure came every 2.5 s: 40,000 detections, and about 400,000 in one of
twelve. Each cluster had one full subscriber, one in two parts and three filtered ones, and every node was asked all the
time for the newest alert, its object, its cone, the newest exposure and the status. `log-slack-mib` was 32, so a node
that lost its disk had to copy its shards. Histories were short, at most about ten visits, and Kafka was off.

Faults were drawn at random and lasted 3 to 8 s, with about a second between them. A few long ones were placed by hand.
A slow link was 20 Mbit/s with 200 to 300 ms of delay and 5% loss; a slow disk, 20 operations and 2 MiB a second.

## The runs

| run | code | faults | exposures | result |
| --- | --- | --- | --- | --- |
| 1 | `87fee41` | 87 | 734 | Every answer right, but **waits of 100 s and 72 s** behind slow links |
| 2 | with the fix below | 116 | 648 | Every promise kept. Worst wait 25.6 s; the clusters' medians 0.26 to 0.64 s; 223,000 look-ups right |
| 3 | `74470d6` | about 110 | | **No verdict.** The records of the first two runs had filled the clients' disks |

So 116 faults were judged on the mended code, and not the 200 that we wanted. Run 3 had the long one-way and partial
partitions, a long pause, a second destroyed machine and a power cut of all five. Ingest was seen to go on through
these, with one gap of 9.7 s at the power cut, but nobody checked its alerts. `Soak` now stops when its telescope does.
[Run 4](#run-4) made up the number.

The wait is from acknowledgment until the slowest subscriber had 99% of an exposure. Faults came close together, so an
exposure counts against every fault that it overlapped, and one figure can stand in several rows.

| fault | run 1: count | worst wait, s | run 2: count | worst wait, s |
| --- | --- | --- | --- | --- |
| power cut | 10 | 20.9 | 4 | 17.6 |
| kill, of the leader or any node | 7 | 3.1 | 11 | 4.1 |
| pause, of the leader or any node | 12 | 20.9 | 10 | 17.9 |
| one node cut off | 6 | 17.1 | 10 | 25.6 |
| the same, from its peers alone, for 75 s | 2 | 16.5 | | |
| one node cut off one way | 14 | 20.9 | 10 | 25.6 |
| two cut off from three | 4 | 17.1 | 18 | 25.6 |
| slow link | 5 | 14.2 | 8 | 16.4 |
| slow link for 80 to 100 s | 2 | **99.9** | 2 | 23.4 |
| slow disk, once the leader's for 80 s | 10 | 18.3 | 10 | 9.2 |
| full disk | 6 | 2.6 | 7 | 6.1 |
| clock moved by 90 s to a day | 2 | 0.4 | 5 | 2.8 |
| empty disk | 1 | 0.4 | 9 | 3.6 |
| older disk | 3 | 0.6 | 5 | 2.1 |
| flipped bits | 2 | 0.5 | 7 | 1.4 |
| the leader's machine destroyed and replaced | 1 | 3.6 | | |

One of run 2's two long slow links had only the cap on its rate. The longest upload took 11.6 s, with the leader on a slow
link. Waits of 15 to 25 s seem to be mostly a subscriber's own patience: it leaves a silent node after 15 s.

## What they found

**A slow node kept its subscribers.** Our first plan had only short faults, and a fault of 8 s can hardly break a promise
of 60. With a link that stayed slow, the cluster went on at full speed. But the slow node still heard the leader now and
then, so it sent heartbeats, and its subscribers stayed while 4,600 alerts trickled in over 38 s.

| cure | verdict |
| --- | --- |
| The client leaves a stream that is slow | It would help only our own clients, which cannot tell a slow node from a long replay |
| The node cuts a stream that has waited long for tiles | It would cut replays too, and miss a stream that waits for the socket |
| The leader names nodes that lag the median | It needs a new message, for what a node can see itself |
| **A node whose furthest replica is 10 s behind the published mark cuts its streams and refuses new ones** | Chosen, and the only one built. What is published is applied somewhere, so the nodes cannot all be behind |

The same fault then gave 23.4 s. `StragglerEndToEndTest` guards the rule, with a stuck disk as the cause. It does not see
a link that is wide enough for a node's slices and too narrow for its subscribers, nor a slow node that holds no tiles.

**The warm-up leaked its cached windows**, once for each start, which Netty logged as an error minutes later. It now frees
them.

## Run 4

Fixes to the log and the tiles came after run 3, and Kafka had never been in a run. A plan holds only 100 steps, so we
put six clusters side by side and let each step hit one machine in every cluster. The load was as before. Three clusters
also published to a broker on their client's machine, where a `read_committed` consumer kept one digest for each object,
to hold against the stream's. Shown one repeated record, that check fails.

| time, s | from outside | and every 11 s, on a drawn node or the leader |
| --- | --- | --- |
| 0 to 200 | 16 drawn faults of 4 to 8 s: power, pauses, partitions, slow links and disks | kill, pause, clock, full disk; empty, older or flipped disk |
| 215 to 550 | A one-way partition, a slow link and a pause, of 100 to 110 s each. During each, one cluster's victim was destroyed and replaced | Until 450 s: the same, without the last three, which could have left a tile no copy within reach |
| 570 | A power cut of all five | |

| code | faults | exposures | result |
| --- | --- | --- | --- |
| `2c0853f` | 392 | 1,440 | Every promise kept, at the first try. Worst wait 36.4 s; 405,000 look-ups right; 50.4 million alerts in Kafka, the same as the stream's |

No time was excused as an outage,
not even the power cut of all five. At the end every node was back and all tiles were healthy. The only errors in the
nodes' logs were five from the Raft library: four writes to a full disk, and one closed file.

- **The worst wait is nearer to the minute than we like.** It came as the long slow link began, with the leader paused and then
  a third node killed. Kafka had the same exposure after 2.3 s, so the cluster had published it, and the time went on the way to
  one subscriber. We did not trace it further. Two other clusters waited 28.3 s and 22.8 s, at that link and in the long partition.
- **A slot aimed at the leader often hit two nodes within a second.** Each node asks who leads by its own clock, so it seems
  that a later one had just been elected. Both count.
- The long faults were meant to last 70 to 80 s. Replacing a machine held up the plan, and made them longer.
- **Not tried:** a failing broker (`KafkaFaultsEndToEndTest` has it on one machine), filtered topics, watchlists and regions,
  long histories, and a slow disk that lasts. Only three machines were destroyed. Look-ups were checked as they came,
  and Kafka by digest, so neither is in the record.
- One change to the product came later: a node cannot be dropped if too few holders would remain. No run uses that request.

## Runs 5 to 7: slow disks, voters and Kafka

Elections, changes of the voters, filters and the Kafka publisher had all changed. Eight clusters ran side by side on 47
machines, with the load as before, one timetable and the same seeds in all three runs. `Soak` gained a watchlist and a check
of Kafka's timestamps. Each Kafka had a machine of its own, with four brokers in one process.

| voters | Kafka | faults |
| --- | --- | --- |
| 5, and 2 nodes for the filtered subscribers alone | yes | Power, partitions, pauses, slow links and disks from outside, and every 11 s one on a drawn node or the leader. At the end, a power cut of all, and a machine destroyed |
| 3, and 2 such nodes | yes | The same from outside; kills, a pause and clocks on the leader |
| 3 | yes | Clocks hours ahead; empty, older, flipped and full disks, mostly the leader's |
| 3; 5 | no | One disk at 20 operations a second for 390 s. Others are killed for over a minute, so that the majority needs it |
| 3 | no | The same disk. 124 queued exposures are let go at once, and 10 s later the leader is killed for 90 s |
| 3; 5 | no | Four voters each are replaced by new nodes. The leader is mostly killed 0 to 150 ms after it begins to change the voters, and once so is each successor |

| run | code | exposures | result |
| --- | --- | --- | --- |
| 5 | `ec07519` | 1,602 | Every answer right, and the worst wait 44.7 s. But **no leader for 96 s** after the burst, until the dead one came back, and for up to 53 s without a burst. The check passed only because the exposure in flight had not been acknowledged |
| 6 | `19dc8be` | 1,697 | Every answer right. After the burst, a wait of 47.9 s. But **a wait of 61.9 s** behind a slow link, and 1.3% of one subscriber's alerts were late |
| 7 | `baefcda` | 1,768 | Every promise kept, under 135 faults. Worst wait 28.7 s; 609,000 look-ups right; 53.5 million alerts in Kafka, the same as the stream's |

No time was excused as an outage, and no node
stopped by itself. Run 5 ended before a machine was destroyed. To see the check fail, we took one alert out of a rehearsal's
watchlist stream and changed one object's id in a part. It named both.

**A slow disk is also a busy one.** The earlier cure for slow votes had been tried with each sync delayed by 500 ms. On a disk that is
short of operations, a vote's syncs also queue behind the tiles' flushes and merges. Rounds then took 8 s, and no vote counts after 5.

| cure | result |
| --- | --- |
| Still longer timeouts | Not built. Ratis draws the wait for votes and the wait for a dead leader from one range |
| **Flushes, merges and scrubs rest while there is no leader, and a slow voter backs one candidate** | Elections took 2 to 8 s on seven of eight clusters, each after a burst of about 60 exposures. We did not time the two apart |
| **A prompt voter grows patient with the candidate** | The eighth took 22 s: a hasty voter's trial votes kept resetting the patient one's timer |
| **Up to 16 MiB on the way to a follower, where it was 4** | Once elected, the leader needed 22 to 26 s to bring the slow voter up, against 42 to 51 s; four clusters each. The window narrows again when replies take over 5 s, as on a slow link |

Without a burst, the longest time with no leader fell from 53 s to 19 s in run 6, and 17 s in run 7. After the burst it was 46 s and
30 s, but run 7's machines took only 50 exposures in those 10 s, where run 6's took 90. That time still grows with the burst, so
the promises now name it. Slowing ingest to the slowest voter would bound it, at the price of one disk holding up a healthy majority.

**A node can keep up and still starve its subscribers.** The slow link delayed and lost only what the node sent. Its tiles stayed
within 10 s for 50 s, while a crowded exposure left it at 3,000 alerts a second. Kafka had that exposure after 1 s. This is the case that
[the first cure](#what-they-found) does not see, and it may explain run 4's 36.4 s. We had turned down a rule in the client, because it cannot tell
a slow node from a long replay. But a needless move costs only a reconnection, so our two clients now leave after 15 s of a trickle,
and double that at each move. Stock readers still stay.

**That rule has not yet acted on separate machines.** In run 7, and on six more clusters with a slow link aimed at the full
subscriber's node, the node lacked the next exposure and cut its streams itself. The worst waits there were 19.9 to 21.9 s with the new
client, and 11.4 to 22.5 s with the old. So run 7 does not show that the 61.9 s is cured. Only the tests with a trickling node
on one machine do, and `ClientTest`'s fails without the rule.

- The nodes for filters ran them both ways. After 135 s of run 6, when the full stream was 424 MB, one had fetched 22 MB. The other
  had the watchlist, and fetched 378 MB: with short histories, a light alert is nearly a whole one.
- After each power cut of the brokers alone, of 6 s, Kafka's consumer waited up to 31.5 s. We did not trace where that time goes.
- **Not tried:** regions, filtered topics, brokers on several machines, long histories, `go-on`, the watcher, the Python client, a
  lasting slow link on a node without tiles, and a burst that outlasts the minute. A power cut kept the machine's boot, so we deleted
  the voter's marks before each restart.

## Run 8: skipping and the brake

Streams now pass over exposures that their filter cannot meet, and the leader slows uploads while a spare voter is far behind. A model
that wrote neither change rebuilt the rig from this page, so the kinds of faults and the load are as before, but the draws are new.
`Soak` gained five subscribers: a cone, cones and a watchlist that touch an exposure only at its outermost detection, a region, and a
cone in an `OR` that must not skip. Time without a leader is from each node's metrics, to about a second.

| clusters | code | exposures | result |
| --- | --- | --- | --- |
| The seven kinds of run 7 that have no burst | `f495e38` | 1,576 | Every promise kept, under 144 faults. Worst wait 37.1 s; 594,000 look-ups right; 50.7 million alerts in Kafka, the same as the stream's |
| Five with a slow follower, a burst and then a dead leader | `f495e38` | 1,196 | Every answer right. But **all five broke the minute** |

No time was excused as an outage, and no node stopped by itself.

**Skipping changed no byte.** Every filtered stream had what its filter selects, and a `Progress` for each exposure. On four clusters, a
subscriber with a cone resumed 339 times under faults from an alert of exposure 7, and each answer was the start of one that cannot skip.
On five pairs of clusters, such a replay with a cone, a watchlist and a region had the same Avro bytes as on `3853732`, the code before.
Over 193 exposures, of which 8 had that field, it took 1.0 to 2.5 s, where it had taken 4.5 to 7.0 s.

**The brake did not keep the minute.** Three voters, one disk at 20 operations and 2 MiB a second, 211 exposures at once, and then the
leader killed for 90 s. Three clusters ran each code; one of the old three ran earlier, as the rehearsal.

| | `3853732` | `f495e38` |
| --- | --- | --- |
| the burst took, s | 31 to 44 | 414 to 426 |
| its median upload, s | 0.07 to 0.11 | 1.2 |
| the slow voter's lag at the kill, MiB | 512 | 174 to 208 |
| no leader, s | 97.9 to 99.3 | 98.0 to 99.4 |
| longest upload, s | 97.3 to 98.5 | 97.4 to 99.1 |
| worst wait, s | 103.4 to 111.7 | 98.8 to 101.5 |

The brake held its pace of 1.25 MiB of log a second, but that disk took only about 0.8, so the lag grew all through the burst. On both
codes it was the dead leader's return that ended the wait. Five voters, of which a follower was dead, fared the same: 99.6 s.

**Behind a slow link it hardly acted.** With a follower at 20 Mbit/s, 39 exposures passed in 8.6 s (6.1 s before), and left it about 100 MiB
behind. The brake lets go of a voter that has been silent for 2 s, which is probably why. The leader was then killed for 70 s. The sound
follower won eight elections and lost each lead within 15 s, because the slow one's replies took longer than Ratis's 900 ms. The wait was
80.4 s (77.8 s before). At 5 Mbit/s the brake cost little: 24 exposures took 3.5 s on both codes, and the longest upload 4 s.

- **A slow disk comes near the minute without a burst.** The longest time without a leader was 53.9 s with three voters and 39.2 s with five,
  where run 7 had 17 s. It is the timetable and not the changes: `3853732` gave 59.2 s and 53.0 s on it. The slow voter was
  about 100 entries, or 50 MiB, behind at the worst kill. These runs pass only because the exposure in flight had not been acknowledged.
- The clients' rule against a trickle has now acted on separate machines. It ended the worst wait, of 37.1 s, behind the long slow link.
- **Not tried:** filtered topics, brokers on several machines, long histories, `go-on`, the watcher, the Python client, a lasting slow link
  on a node without tiles, several uploads at once at the brake, and regions in FITS.

## Run 9: the brake follows the slow voter

At `c28b2a9` the brake holds the slow voter within 8 MiB, and a leader keeps a follower whose replies queue. The seeds, faults and limits
were run 8's. Two of its four clusters with a slow disk and a burst ran again, both of three voters. Their queue was the same, but was
made by moving the telescope's timetable 480 s back, and not by waiting that long.

| | `3853732` | `f495e38` | `c28b2a9` |
| --- | --- | --- | --- |
| slow disk: the 211 exposures took, s | 31 to 44 | 414 to 426 | 540 and 635 |
| their median upload, s | 0.07 to 0.11 | 1.2 | 1.7 and 2.5 |
| no leader, s | 97.9 to 99.3 | 98.0 to 99.4 | 24.0 and 23.9 |
| worst wait, s | 103.4 to 111.7 | 98.8 to 101.5 | 24.8 and 25.3 |
| slow link: the burst took, s | 6.1 for 39 | 8.6 for 39 | 97 for 45 |
| no leader, s | 77.1 | 79.0 | 17.3 |
| worst wait, s | 77.8 | 80.4 | 42.4 |
| at 5 Mbit/s, 24 exposures took, s | 3.5 | 3.5 | 60 |
| no burst, three voters: no leader, s | 59.2 | 53.9 | 24.4 |
| no burst, five voters: no leader, s | 53.0 | 39.2 | **70.2** |

Eight clusters kept every promise, with 1,848 exposures under 60 faults, 565,000 look-ups and 17.3 million alerts in Kafka. Replays
with a cone, a watchlist and a region had run 8's bytes.

- **Five voters can still lose more than the minute.** While all five were up, the slow one fell about 150 entries behind, since no single
  failure would have made it necessary. Then two died within 10 s. An upload took 75.5 s, and the check passed only because it had not been
  acknowledged. Each code has one such cluster, so we cannot say that this got worse.
- **The kill was not at the greatest lag.** The lag now swings up to about 40 entries, and was 17 to 21 at the kills.
- **The brake now costs at this cadence too.** Behind the 20 Mbit/s link, uploads took up to 6.3 s with no burst, and the telescope fell 20 s
  behind in 130 s. At 5 Mbit/s the follower still fell 300 MiB behind; no leader was killed then.
- **Two clusters have no verdict, by a fault of the rig.** The two with partitions, slow links and destroyed machines were stopped 90 s late,
  and their machines were given up before the audit had ended. Their notes show 562 exposures under 92 faults, every alert counted on the
  full and parted streams, and a worst wait of 17.3 s for a whole exposure. Contents, filters, look-ups and Kafka were not judged.
- **`7191d35` came after this run.** It changes the answer to an upload that was passed to the leader twice, and which streams count as live.

## Run 10: every voter counts

At `8a04998` the leader slows uploads for any voter that is over 8 MiB behind. A model that wrote none of the code repeated run 9's ten
clusters, once, with the same seeds, timetables, load and limits, on [run 8's rig](#run-8-skipping-and-the-brake). It added two of five voters
with a burst. In one, as in run 8, a follower dies 15 s before the burst. In the other it dies 465 s into it. Neither follower returns.

**Those two broke the minute.** The other ten kept every promise, and every answer on all twelve was right: 2,879 exposures under 157 faults,
1,009,000 look-ups, and 54.2 million alerts in Kafka. No time was excused as an outage, and no node stopped by itself.

| cluster | voters | exposures | no leader, s | in run 9 | longest upload, s | worst wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| Mixed faults, partitions, a destroyed machine, Kafka | 5 | 269 | 34.6 | 13.3 | 20.0 | 26.0 |
| The same kinds | 3 | 269 | 13.1 | 11.8 | 12.4 | 20.3 |
| Damaged and full disks, clocks, Kafka | 3 | 240 | 10.1 | 9.6 | 9.0 | 6.3 |
| Voters replaced | 3 | 232 | 11.0 | 11.0 | 8.2 | 2.7 |
| Voters replaced | 5 | 232 | 9.5 | 6.3 | 3.3 | 7.2 |
| Slow disk | 3 | 192 | 27.2 | 24.4 | 32.6 | 21.2 |
| Slow disk | 5 | 192 | 28.3 | 70.2 | 28.8 | 29.2 |
| Slow disk and a burst | 3 | 249 | 29.1 | 23.9 | 33.2 | 30.8 |
| The same, with another seed | 3 | 250 | 34.5 | 24.0 | 34.8 | 44.7 |
| Slow link and a burst | 3 | 256 | 20.4 | 17.3 | 20.8 | 26.2 |
| Slow disk and a burst, a follower dead before it | 5 | 248 | 29.8 | | 31.2 | **95.2** |
| Slow disk and a burst, a follower dead late in it | 5 | 250 | 38.5 | | 39.9 | **96.3** |

**The brake bounds the log's lag, but not the tiles'.** In both failures a new leader stood within 40 s and saved 16 more exposures, while
publishing stayed at exposure 222. It logged `exposures past 223 wait: no replica can answer`, and went on only when the killed leader
came back, after 90 s. At the end of the run, all 39 shards of the slow voter were still catching up. Six of the 64 tiles lay on the three
sound nodes, so we infer that about as many lay on the slow one and the two dead. Five and two exposures waited over 60 s. Run 8's wait of
99.6 s on this cluster had no leader throughout, which hid this second cause. Three voters escape it, because the survivor holds every tile.

Those tiles had no reachable majority, so the sixth promise's own condition was not met. We count it as a failure all the same: the manual
says that alerts go on with two of five voters away, and with a slow disk, and `Soak`'s limit is 60 s. It is not fixed, and was not run again.

- **The change did what it was for.** Five voters with a slow disk and no burst had no leader for 11.0, 14.4 and 28.3 s at the three kills,
  where run 9 had 11.0, 50.4 and 70.2.
- **Three voters did worse than in run 9,** though the change does not concern them while all are up. The kills fell at a lag of 35 and 31
  entries, where they had at 17 to 21. The greatest lag was 44, so these are not yet the worst case.
- **The 34.6 s spans three kills of the leader,** at 11 s intervals, while two of the five voters were cut off. Each left no majority for some seconds.
  The figure comes from samples of the metrics, which can miss a short lead; the same timetable gave 12 to 13 s in runs 8 and 9.
- **At 5 Mbit/s the brake still does not hold.** 24 exposures passed in 11 s (60 s in run 9), and the follower fell 335 MiB behind. No leader was killed then.
- **The 503 for a second copy was not reached.** The telescope sends one upload at a time, and got no 425 or 429.
- All 356 replays under faults were right, and the replays with a cone, a watchlist and a region had run 8's bytes. The destroyed machines
  were away for 118 s, where they had been for 76.
- **Not tried:** what run 8 left out, and five voters with a slow link and a burst.

**`LeadTest` is as strict as before.** `8a04998` turned one check round, with the product: a lagging voter of five must now count while all
are up. The load, the limits and the other checks are unchanged. The wait after a follower is stopped now passes at once, but the later
one for the lag "to count again" covers that case. Five faults were planted in `Lead`:

| planted | the test |
| --- | --- |
| The rule before the change | fails |
| A silent voter counts | fails |
| A voter counts without any lag | fails |
| A voter counts only while all are in touch | fails |
| A newcomer that is not yet a voter counts | **passes**, and so does `VoterChangeTest`. That exception is new, and neither guards it |

## Run 11: the brake follows the tiles

At `c648207` the leader also slows uploads for a node whose disk cannot take its tiles, and a narrow link is left to the log. A model that wrote
none of the code repeated three of run 10's clusters, once, with the same seeds, timetables, load and limits, on
[run 8's rig](#run-8-skipping-and-the-brake). It added two of three voters on 2-core machines. In those, one follower's link has 200 to 300 ms of
delay and 5% loss, the telescope queues 29 exposures, and the leader is killed for 100 s just after the 20th, which is crowded.

**Both clusters of five voters broke the minute again, and by more.** So did the one at 5 Mbit/s, which is below what the promise asks of a link.
Every answer on all five was right, and nothing was lost: 878 exposures under 12 faults, and 402,000 look-ups. No time was excused as an
outage, and no node stopped by itself. [A second stage](#the-second-stage) followed, on the same code.

| cluster | voters | exposures | no leader, s | in run 10 | longest upload, s | in run 10 | worst wait, s | in run 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Slow disk and a burst, a follower dead before it | 5 | 249 | 33.2 | 29.8 | 35.7 | 31.2 | **109.4** | **95.2** |
| Slow disk and a burst, a follower dead 465 s into it | 5 | 251 | 31.3 | 38.5 | 36.0 | 39.9 | **116.8** | **96.3** |
| Slow disk and a burst | 3 | 241 | 20.6 | 29.1 | 22.1 | 33.2 | 23.6 | 30.8 |
| A link of 10 Mbit/s and a burst | 3 | 79 | 20.2 | | 21.3 | | 26.6 | |
| A link of 5 Mbit/s and a burst | 3 | 58 | 50.8 | | 52.6 | | **61.4** | |

**With five voters, alerts still waited for the dead leader's return.** Seven and twelve exposures waited over 60 s. Times are from the kill:

| | follower dead before the burst | dead 465 s into it |
| --- | --- | --- |
| A new leader stands | 33 s | 31 s |
| Exposure 223, saved just before the kill, is published | 108 s | 36 s |
| The leader logs `exposures past N wait: no replica can answer` | 63 and 95 s, for 222 | 69 s, for 224 |
| The killed leader is let in | 105 s | 101 s |
| Subscribers have exposure 223 | 107 to 110 s | 112 to 117 s |
| Exposures saved while publishing stood or crawled | 23 | 22 |
| The slow node's shards that are catching up at the end, of 39 | 15 | 7 |

- **The brake acted, and the slow node's tiles still fell behind.** The bursts took 738 and 716 s, where they had taken about 550. For three
  minutes the median upload took 5.5 s, which is about the longest hold. At the end of those, the slow node cut its streams with `this node has
  fallen behind the others`. Its log was never over 20 MiB behind.
- **The new leader seems not to have braked.** It saved an exposure every 3 s, and first logged `uploads are slowed` after the old one was back.
  Neither the logs nor the samples show each shard's position or the unflushed bytes, so they do not say why the slow replicas stood still.
  No shard was logged as copied.
- **A published exposure was not delivered for 76 s,** in the second cluster. So some replica of every shard had applied it, and yet no
  subscriber got it until the old leader was back. We did not find out whether the streams were waiting for later exposures, or for the slow disk.
- **Three voters kept the minute, at nearly twice the cost.** The burst took 1,192 s, where it had taken 636, and after its first two minutes
  nearly every upload had the longest hold. All 64 tiles were healthy at the end, where none had been. Replays with a cone, a watchlist and a
  region had run 10's bytes.
- **The brake now holds behind a narrow link.** The follower's greatest lag was 20 MiB at 10 Mbit/s and 21 MiB at 5, where run 10 had 335. The first
  20 exposures took 56 and 120 s. From acknowledgment to publication took at most 22.1 and 64.6 s. Streams follow decisions, so they can be a
  little ahead of that mark. At 5 Mbit/s one exposure missed the minute, and 51 of its 61 s had no leader.

### The second stage

A model that wrote none of the code repeated six more of run 10's clusters, once, with the same seeds, timetables, load and limits.
**All six kept every promise:** 1,394 exposures under 130 faults, 389,000 look-ups, and 54.1 million alerts in Kafka. No time was excused as an
outage, and no node stopped by itself.

| cluster | voters | exposures | no leader, s | in run 10 | longest upload, s | in run 10 | worst wait, s | in run 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Mixed faults, partitions, a destroyed machine, Kafka | 5 | 269 | 15.3 | 34.6 | 14.5 | 20.0 | 13.4 | 26.0 |
| The same kinds | 3 | 268 | 14.4 | 13.1 | 12.1 | 12.4 | 17.2 | 20.3 |
| Damaged and full disks, clocks, Kafka | 3 | 239 | 10.1 | 10.1 | 7.9 | 9.0 | 16.4 | 6.3 |
| Voters replaced | 3 | 232 | 11.6 | 11.0 | 8.3 | 8.2 | 2.1 | 2.7 |
| Slow disk | 5 | 192 | 34.5 | 28.3 | 39.5 | 28.8 | 20.3 | 29.2 |
| Slow link and a burst | 3 | 194 | 11.5 | 20.4 | 17.7 | 20.8 | 32.8 | 26.2 |

- **The brake's cost shows behind the slow link.** At 5 Mbit/s, 24 exposures took 134 s, where they had taken 11. So that cluster took 194 exposures
  in the time of 256. At 20 Mbit/s, the 39 before the kill took 62 s, where they had taken 108.
- All 321 replays that were answered under faults were right, and the replays with a cone, a watchlist and a region had run 10's bytes. The destroyed
  machines were away for 120 s.
- **Left out of run 10, in both stages:** three voters with a slow disk and no burst, five voters that are replaced, and the second seed of a burst
  on a slow disk. **Not tried:** what run 10 did not try.

### Why five voters wait

The cluster with a follower dead before the burst ran once more, for diagnosis only; its verdict above stands. It failed alike, with a wait of
103.4 s and every answer right. On the slow machine we sampled the disk's counters, the threads and, through a read-only Java agent, each replica's
position. Times are from the start; the leader was killed at 774 s, and the load stopped at 888 s.

| time, s | decided | the slow node's replicas | unflushed, MiB | tasks that wait for a worker | workers that wait for the disk |
| --- | --- | --- | --- | --- | --- |
| 252 | 78 | 78 | 149 | 0 | 1 of 132 samples, from 95 to 260 s |
| 492 | 138 | 138 | 191 | 0, with peaks over 200 | 83 of 160, from 300 to 500 s |
| 572 | 162 | 139 | 164 | 122 | 196 of 196, from 520 to 765 s |
| 772 | 222 | 149 | 58 | 79 | |
| 862 | 223 | 150 | 16 | 14 | 76 of 76, from 770 to 865 s |
| 892 | 253 | 151 | 24 | 0 | |
| 920 | 254 | 254 | | 0 | |

**The replicas lagged, because cold reads of light curves took all four workers.** Slices are cut and appended by the same pool, in the same queue.
From 502 s until the kill the replicas gained ten exposures, and so were 73 behind. Six shards had no other live replica, and were unavailable
until the old leader returned. Within 30 s of the queue's draining the replicas had gained 103 exposures, on the same slow disk.

- **The workers were in `pread`,** under `lightCurves` and `lightCurveBytes`, in 132 of 136 stacks. The disk gave 7 to 9 reads a second, of 0.7 to 1.1 s
  each, beside 1.5 to 1.7 MiB a second of writes. Scrubs and merges read too. The log's scrub was resting in every dump after 520 s.
- **The page cache was cold, with 12 GiB free.** It stayed between 313 and 522 MiB, while the data grew to 1.2 GiB. These virtual machines run a
  kernel thread (DAMON) that drops file pages which have been idle for about a minute; we read its settings on another machine of this run. A machine
  that keeps its cache might pass, but one whose histories outgrow its memory would meet the same.
- **The brake cannot see it.** Unflushed bytes peaked at 206 MiB, under the 288 at which replicas stop. Once they starved, the figure fell below the 192
  at which a node asks for the brake. That probably explains why the new leader did not brake.
- **Not known:** whether anybody still waited for the queued reads. `Shards.read` names no deadline, and the replicas were too far behind for new
  exposures. Two of our own commands added reads on the slow machine from 640 to 825 s, which is after the stall began.

**What the sixth promise says of these.** It asks for a reachable majority of each tile's replicas. With two of five nodes dead, 17 or 19 of the 64
shards have one replica of three, so both clusters of five are outside it, whatever the slow node does. They still fail `Soak`'s limit. **At
5 Mbit/s the promise as first given is broken.** Two of each tile's three replicas were connected and had never restarted, and it names no least speed
for a link; that condition is our own. About 7% of the parted streams' alerts took over 60 s.

## Run 12: readers and compressed entries

At `62760cb` reads of tiles have their own threads, and a slow follower's entries are compressed. A model that wrote none of the code ran eight
clusters, once each. Three ran on separate machines, with run 11's seeds, timetables, load and limits, but **every server and the brokers had 2
cores**, where run 11 had 4 except behind the narrow link. The mixed one also got 16 more faults, fixed beforehand: pauses, partitions and power cuts.

Five ran on 24 cores of one busy machine, whose load was 37 to 64 on 32. Two of those had run 11's seeds and timetables, less clock changes, full
disks, power cuts and faults of links and disks. The other three had an emulated link or a throttled loop device, seed 14, and an earlier queue;
behind the links the leader was killed at exposure 19. So their figures do not compare with run 11's.

**Five voters with two dead and a slow disk still miss the minute.** The other seven kept every promise, the one at 5 Mbit/s by under 2 s. Every
answer was right, and nothing was lost: 1,449 exposures under 78 faults, 537,000 look-ups, and 35.5 million alerts in Kafka. No time was excused as
an outage.

| cluster | machines | voters | exposures | no leader, s | longest upload, s | worst wait, s | in run 11 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A link of 5 Mbit/s and a burst | separate | 3 | 73 | 25.3 | 25.8 | 58.2 | **61.4** |
| Power cuts, partitions, pauses, bad disks, clocks, Kafka | separate | 3 | 240 | 15.7 | 13.3 | 17.5 | 16.4 |
| Slow disk and a burst, a follower dead before it | separate | 5 | 258 | 48.9 | 58.3 | **76.2** | **109.4** |
| A link of 10 Mbit/s and a burst | one | 3 | 74 | 7 to 17 | 15.3 | 25.9 | |
| A link of 20 Mbit/s and a burst | one | 3 | 68 | 8 to 18 | 13.1 | 35.5 | |
| Slow disk and a burst | one | 3 | 235 | 32 to 42 | 45.6 | 41.5 | |
| Voters replaced | one | 3 | 232 | 14.4 | 12.3 | 2.1 | 2.1 |
| Kills, pauses, damaged disks, Kafka | one | 5 | 269 | 2.4 | 6.1 | 2.4 | |

Each cluster took an exposure every 2.5 s: 40,000 detections, and about 400,000 in one of twelve. Histories were short, at about ten visits. `Soak`
checked full, parted and filtered subscribers, cones, watchlists, a region, look-ups and, on two clusters, Kafka. A wait runs from acknowledgment until
the slowest subscriber has 99% of an exposure.

These are the waits of the three voters with Kafka, on separate machines. An exposure counts against every fault that it overlaps.

| fault | count | worst wait, s |
| --- | --- | --- |
| Power cut of the leader | 3 | 15.8 |
| Power cut of a follower | 1 | 10.3 |
| Power cut of all nodes | 1 | 17.5 |
| Power cut of the Kafka brokers' machine | 3 | 0.7 |
| Kill | 1 | 6.0 |
| Pause | 4 | 6.9 |
| One node cut off | 4 | 6.3 |
| One node cut off one way | 4 | 8.2 |
| Full disk | 3 | 5.5 |
| A clock moved by hours | 4 | 7.2 |
| Empty disk | 2 | 3.1 |
| Older disk | 2 | 4.4 |
| Flipped bits | 2 | 4.3 |

In the other clusters with a burst, one follower had a disk of 20 operations and 2 MiB a second, or a narrow link with 200 to 300 ms of delay and 5% loss.
The leader was killed for 90 to 100 s, just after a crowded exposure was saved.

| voters | slow | exposures of the burst until the kill | they took, s |
| --- | --- | --- | --- |
| 3 | link of 20 Mbit/s | 16 | 18 |
| 3 | link of 10 Mbit/s | 16 | 29 |
| 3 | link of 5 Mbit/s | 18 | 42 |
| 3 | disk | 211 | 1,230 |
| 5, with a follower dead throughout | disk | 211 | 789 |

- **The five voters' shorter wait is no gain.** This time the leader died after it had saved exposure 223 and before the telescope had the answer, so
  48 s count as upload and not as wait. Counted from the kill, that exposure was published at 64 s, and subscribers had it at 100 to 124 s, where
  run 11 had 108 and 107 to 110. None had it before the killed leader listened again, at 97 s. Eight exposures waited over 60 s, and so did 2.0 to 3.4% of
  the full and parted streams' alerts. Some tiles had one live replica of three until the leader was let in at 107 s, so the sixth promise's
  condition was not met. The follower stayed dead throughout. The burst took 789 s until the kill, where it had taken 738.
- **A slow disk still delays the election.** In that cluster the two sound voters logged no answer from the slow one from 22 to 47 s after the kill.
  With three voters on one machine, the promise's condition held, and the wait for a leader was most of the 41.5 s. That burst took 1,230 s.
- **At 5 Mbit/s the election is no longer most of the wait.** The exposure before the kill was published after 25.9 s, where it had taken 64.6. But the sound
  node had cut its streams after 15 s without a leader, and subscribers that moved behind the narrow link left it only 35 to 55 s after the kill. The 18
  queued exposures before the kill took 42 s, where 20 had taken 120, and the follower's greatest lag was 17 MiB.
- **A power cut of the leader alone** gave waits of 13.9 to 15.8 s, three times. Kafka's consumer had each exposure within 31.9 s, at worst after a power cut
  of its brokers. All 186 replays that were answered under faults were right, and those with a cone, a watchlist and a region had run 11's bytes.
- **Left out of run 11:** five voters whose follower dies during the burst, five with a slow disk and no burst, and the mixed three with nodes
  for filters. So no machine was destroyed, and no minority was cut off for long. **Not tried:** what run 11 did not try.

`baeb2b5` came after that run. A simulation test had shown that streams could use a narrow link while an append was half done, and the fix acts only while a
node spares its link. It has not run on separate machines. On one, the model that wrote it ran four clusters, once each, and all kept every promise:
5 Mbit/s with queues of 0.5 and 2 s (worst waits of 45.2 and 39.9 s), 10 Mbit/s (22.9 s), and the five voters with Kafka and 23 faults (4.9 s).

## Run 13: exposure files, format 2, mirrors and every kind of client

Saving, the store, the register, the rule, the recipe and Kafka's delivery had all been rebuilt. A model that wrote none of the product extended
`Soak`, wrote [`scripts/fault`](../docs/internals/testing.md#faults-on-real-processes), and ran five clusters at `42000fb`, once each, on 32 machines.

**The four clusters with mixed faults kept every promise. Five voters with two dead and a slow disk missed the minute again, and by more.** No answer
was wrong and nothing acknowledged was lost, under 236 faults. No time was excused as an outage, and no node or mirror stopped by itself.

| voters | cores | also | exposures | median wait, s | worst wait, s | longest upload, s |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 4 | Kafka, a mirror and a mirror of that | 400 | 0.46 | 14.5 | 18.7 |
| 5 | 4 | the same, and the watcher | 393 | 0.68 | 18.0 | 14.4 |
| 3 | 4 | the watcher | 400 | 0.50 | 9.6 | 10.5 |
| 5 | 2 | | 379 | 2.40 | 46.3 | 14.9 |
| 5, two dead and one on a slow disk | 4 | | 395 | | **144** | **118** |

The load was as before, now with coverage. In the first four, one exposure in six was of 400 stars with 900 to 966 earlier detections each. So the long
histories were few, and the crowded fields had up to 14 visits. Both links of each chain of mirrors had a round trip of 150 ms and 0.01% loss, but
large packets. With the watcher, an exposure counts as acknowledged when a node first lists it.

| fault | on nodes | on mirrors | on Kafka's machine |
| --- | --- | --- | --- |
| Power cut of one machine | 22 | 6 | 4 |
| Power cut of a whole cluster | 4 | | 2 |
| Kill | 34 | 10 | 4 |
| Pause of 3 to 20 s | 39 | 8 | 2 |
| Partition, both ways or one, for 8 or 65 s | 20 | | |
| Slow link, for 8 or 70 s | 8 | | |
| Slow disk | 7 | 2 | 2 |
| Full disk | 3 | 2 | |
| Failed or wrong reads, opens, writes or syncs: on all nodes at once; on one | 12; 4 | 4 | 2 |
| Clock 3 or 26 hours ahead | 8 | | |
| Older disk; empty disk; flipped bits | 10; 6; 2 | 2; 4; 0 | |
| Machine destroyed and replaced | 3 | | |

The timetable was fixed beforehand, with a fault about every 10 s. Seven more were skipped, because they would have damaged a node while another was not yet
well. A fault that was aimed at the leader sometimes also hit its successor, and then both count.

| promise | what the four mixed clusters' records show | what made the check fail in a trial |
| --- | --- | --- |
| Saved; one alert; one object; history; last limit; order; same bytes; the minute | Kept by 217 million recorded alerts | `AuditTest` |
| An old exposure is a 200, and other rows under its id a 409 | Asked throughout | A ledger that ignored the hash of every 50th |
| Filters, cones, watchlists and regions select exactly | 36 subscribers | |
| No look-up is stale, and a mirror denies only what the cluster would | 372,000 answers | A mirror that answered 404 without asking |
| Slow readers lose nothing | 24 of them, through 489 stalls of up to 40 s | `TranscriptTest` |
| A position holds on any node | 24 readers, through 338 absences of up to 90 s | A position that skipped the rest of its exposure |
| Every node ends with the same alerts | A sixteenth of the objects, replayed from each | `TranscriptTest` |
| A mirror, and a mirror of it, give the cluster's bytes | 22.8 million alerts from each of four | `TranscriptTest` |
| Python's position file repeats at most the alert in hand | 283 kills | A deleted position file |
| The watcher sends each exposure whole, once | 182 kills | One flux changed in one file |
| Kafka has every alert, each object's first in order | 45.7 million; and a filtered topic, through 128 restarts of librdkafka's consumer and 95 of Java's | A topic whose filter was narrower than its readers expected |

- **The 46 s** came on the 2-core machines, whose processors were up to 90% busy, as a node refilled an empty disk and three were killed within 30 s.
  Subscribers left one node after another for being too slow. We did not trace it further.
- **A mirror's subscribers waited up to 101 s** between two exposures. Mirrors that had lost their disks, or whose upstream had, took about that long to copy and catch up.
- **Kafka's consumer had each exposure within 32 s,** until the brokers' own disks filled in the last minute. We had not planned that. Given a larger
  disk they went on with nothing lost, and the worst wait was 103 s.
- **Not tried:** Arrow and JSON streams, tables of light curves, `commit()`, backups, changes of the voters, a mirror's own Kafka, and a pile-up on one point.

### Five voters, two dead and a slow disk

One follower was dead, and another's disk had 20 operations and 2 MiB a second. The leader was killed for 100 s as the crowded exposure 223 was saved, at the end
of a burst. That is run 11's case, but uploads are no longer braked, so the burst took 80 to 90 s where it had taken 740. The second try began with
its burst, where the first had sent twelve exposures and then queued the rest.

| times from the kill, s | at `42000fb` | at `eb599ae`, which asks a slow voter for its vote early |
| --- | --- | --- |
| a first leader | about 62 | about 48 |
| it offers the lead to the slow node, and so loses it | 66 | 53 |
| the killed leader is let in | 108 | 107 |
| the next two exposures are acknowledged | 118, 118 | 60, 100 |
| all subscribers have exposure 223 | **144** | **135** |
| exposures that waited over 60 s | 137 | 66 |

Most of some tiles' replicas were away, so this is outside the sixth promise. It fails `Soak`'s limit.

- **The hand-over undid each election.** By the code, a new leader that hears from no replica of some shard offers the lead to any ready voter that can
  ping one, even the slow one. In the second try `status` showed a sound node as not connected just then. We do not know why.
- **The slow node then restarted its log,** because it took an interrupted sync for a failing disk. That cost 10 s.
- **The lag outlasted the fault.** A second burst followed the outage, and the full subscriber was up to 130 s behind what was saved.
- **One node's heap was nearly full** in the second try. It had 23 full collections, and 67,000 timers were pending afterwards.
- **Neither record has a whole verdict.** The first filled its client's disk, and so lacks the last nine exposures of the full stream. `verify` found every
  other alert right, 69 million in all. The second was not audited before its machines went, so it gives only these times.

## Run 14: after the fixes for five voters

A model that wrote none of the product repeated run 13 once at `82c3444`, with the same machines, seeds, load, timetable and limits.

**All five clusters kept every promise, under 238 faults. Five voters with two dead and a slow disk now pass, with 47 s where they had 144.**
No node or mirror stopped by itself, and every record was audited whole.

| voters | cores | also | exposures | median wait, s | worst wait, s | longest upload, s |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 4 | Kafka, a mirror and a mirror of that | 366 | 0.51 | 17.3 | 8.6 |
| 5 | 4 | the same, and the watcher | 359 | 0.64 | 15.1 | 18.1 |
| 3 | 4 | the watcher | 361 | 0.45 | 10.1 | 16.0 |
| 5 | 2 | | 356 | 1.21 | 49.3 | 19.7 |
| 5, two dead and one on a slow disk | 4 | | 301 | 19.0 | 47.2 | 9.4 |

The audits took in 248 million recorded alerts, 342,000 look-ups, 41.7 million alerts from Kafka, and about 21 million from each of four mirrors.

| fault | on nodes | on mirrors | on Kafka's machine |
| --- | --- | --- | --- |
| Power cut of one machine | 22 | 6 | 4 |
| Power cut of a whole cluster | 4 | | 2 |
| Kill | 36 | 10 | 4 |
| Pause of 3 to 20 s | 41 | 8 | 2 |
| Partition, both ways or one, for 8 or 65 s | 20 | | |
| Slow link, for 8 or 70 s | 8 | | |
| Slow disk | 7 | 2 | 2 |
| Full disk | 1 | 2 | |
| Failed or wrong reads, opens, writes or syncs: on all nodes at once; on one | 12; 4 | 4 | 2 |
| Clock 3 or 26 hours ahead | 8 | | |
| Older disk; empty disk; flipped bits | 10; 6; 3 | 2; 4; 0 | |
| Machine destroyed and replaced | 2 | | |

Eight more were skipped because another node was not yet well, and five of those were full disks. A third machine was to be destroyed, and was
spared for the same reason.

- **Two dead and a slow disk.** The burst took 97 s. The next exposure was acknowledged 7.2 s after the leader's kill, and all subscribers had
  exposure 223 after 47 s, about a minute before that leader was back. Until then the cluster saved an exposure about every 4 s, where one was due
  every 2.5. The burst that followed waited about 30 s. On one machine [the same case](five-voters-one-slow.md) had taken 27 s.
- **The slow node had not caught up** six minutes after the last exposure: `status` still gave 128 of its 154 shards as behind, as it had
  just after the kill. We did not see it finish.
- **The 49 s** came after the power cut of all five 2-core machines, and includes their restart.
- **Mirrors' subscribers waited up to 66 s** between two exposures, and Kafka's consumer up to 32 s for one. The brokers stopped while their writes failed.
- **Nodes mended over 1,600 bad files each,** by an accident of the rig: an older disk is copied back without a sync, and a later power cut spoilt the copies.
- **Not covered:** three later fixes of the register and of leftover files (`2684428`, `56f122f`, `29e51af`); a burst too long for the last replicas'
  memory; long histories, or a narrow link, on the needed slow node; and all that run 13 did not try.

The same model read the change to mirrors in `82c3444`.

| change | verdict |
| --- | --- |
| `MirrorFaultsEndToEndTest` gives its mirror one URL, since a mirror now starts with any | As strict. The mirror still follows the node that freezes, and must now learn of the others. No assertion, seed or time changed. Neither form demands that it moves, since the freeze lasts 4 s; `MirrorEndToEndTest` does |
| A feed ends when all its connections are silent, where it ended when one was | Safe, and a single stalled one still ends it after 10 s. By reading, the cure is partial: a connection that holds its next message reads no heartbeats, so when all the others do, one stall of 1.5 s still ends the feed. `HttpUpstreamTest` keeps reading the lively one, and cannot see that |

## Runs 15 and 16: release 3

The streams, the feed, the flush, the election's timing, the thread pools and the resolver's index had been rebuilt. A model that wrote none of them ran
five clusters side by side on 35 machines, twice, with one timetable and new seeds for the second run.

**Both runs kept every promise, under 204 and 207 faults.** No time was excused as an outage.

The load was run 13's, after 600 exposures of the deep field, and with a pointing about every second. Nodes had 4 cores. Every cluster had slow and
returning readers and Python with a position file. Each link of a chain of two mirrors had a round trip of 150 ms and 0.01% loss.

| voters | flushes | also | run 15, `7bfd1fb`: median and worst wait, s | run 16, `cc84d1c8` |
| --- | --- | --- | --- | --- |
| 3 | default | Kafka; a chain behind nginx and Varnish | 0.37, 16.9 | 0.57, 10.4 |
| 5 | every 2 s | the watcher; a chain behind `FaultyRelay` | 0.43, 9.8 | 0.88, 17.7 |
| 3 | at 4 MiB or 10 s | the watcher | 0.40, 16.8 | 0.47, 9.1 |
| 5 | default | Kafka; a chain behind nginx and Varnish | 0.51, 5.8 | 0.52, 9.1 |
| 3 | at 16 MiB or 2 s | a near mirror without faults, held to the minute | 0.70, 12.0 | 0.58, 9.5 |

Each run had about 1,200 exposures, 170 million recorded alerts, over 250,000 look-ups, and 28 million alerts from Kafka, whose consumer
waited up to 20 s. The longest uploads, 23 and 37 s, spanned the power cut of a whole cluster.

| fault | on nodes: run 15, run 16 | on mirrors | on relays and Kafka |
| --- | --- | --- | --- |
| Power cut of one machine; of a whole cluster | 20; 5 | 6 | 2 |
| Kill | 31 | 18 | 4 |
| Pause of 3 to 20 s | 15, 17 | 18 | 2 |
| Partition, both ways or one, for 8 to 25 s | 17 | 3 | 2 |
| Slow link, for 10 or 40 s; slow disk; full disk | 10; 5; 5 | | |
| Failed reads and opens on all nodes at once; failed writes and syncs on one | 5; 5 | 0; 6 | |
| Older disk; flipped bits; empty disk | 4; 3; 4, 5 | 6; 3; 3 | |
| Machine destroyed and replaced | 2 | | |

To aim at the store, a node was frozen as soon as it wrote a file there, and then killed or cut from power. That caught 11 and 14 flushes, and 7 and 8
other writes, mostly of merges. Fifteen tries in each run saw no such write in time. Four faults, and then three, were skipped because a node was not yet well.

Every node and mirror was also asked for `/readyz` and its status once a second. No status was older than an acknowledged exposure, no ready mirror was
15 s behind, and no node that was cut from its peers said 200. With their times shifted, the first two checks fail. Once a node counted as
reachable for 6 s while our probe timed out; it was running, behind the slow link.

Run 15 found two faults, which were mended before run 16.

- **A mirror's copy stood still for a minute** when its upstream lost power, because its pages waited out their limit. A page is now given up once the feed
  has turned from that upstream and no bytes come. In run 16 the copy went on as soon as the cluster did, but ended hardly sooner, since it had further to go.
- **The trial handshake at each start leaked a buffer,** which Netty logged as an error five times. Run 16 had none.

These remain.

- **Subscribers of far mirrors waited up to 195 s, and in run 16 up to 322 s,** between two exposures. The worst was the second mirror behind `FaultyRelay`,
  with a fault about every 40 s on each of the two. A copy of 256 shards takes about a minute on that link, however few exposures it lacks.
- **A relay stays with a first node that is cut off from its peers,** so a mirror that names only that relay waits too.
- **One leader stopped by itself** in run 16: a sync failed, and something used its log as that was being closed. It was let in again 7 s later.
- **An emptied node fetched about 20 small exposure files a second,** and so was not ready for up to two minutes.
- **Not tried:** clocks, two of five voters dead beside a slow disk, changes of the voters, Arrow and JSON streams, backups, long histories in crowded fields,
  and faults aimed at the resolver's index, other than the loss of the leader. The status's `problems` and counts of tiles were not checked.

## Runs 17 to 23: release 4

A model that wrote none of the code listed the promises, recorded clients under faults, and judged the record. No promise was seen to break.

| promise | what the record must show |
| --- | --- |
| Saved; one alert; one object; whole history | The final replay has just the acknowledged content. Objects of lone stars on tile edges, histories and limits equal the checker's own. A lone node with no faults and other tiles gives the same bytes |
| The same bytes; never stale | Every node's replay, the mirror's, resumed streams and Python's are alike. A look-up holds all that a client had seen before it asked |
| Receipts | An id has one receipt in all its 200s and 201s, in the watcher's log, and on the lone node. A wrong `previousReceipt` is never accepted, and the watcher always sends the right one |
| Seals and `--chip-deadline` | Each entry is saved, whole, and not sent before its last torn file is mended. `missingChips` is just the chip that crashed, and its late file is never sent |
| Recipe 3 | Receipts name it, and alerts have its two fields. Only `Soak` checked the summary |
| Kafka | librdkafka, killed now and then, gets every alert with the stream's bytes, and each object's in order. Repeats in the topic are counted |

**The rig.** Each node had a network namespace and a small disk in memory, 16 shards and 512 MiB. An exposure had up to about 1,100 detections, and came every 1.2 to 1.8 s, or faster from rival uploaders.
The writer put down files and seals in any order, and left a quarter of them half written for a while. A relay recorded the watcher's uploads and dropped 6% of the answers.
The watcher, Python, the mirror and the brokers were killed throughout, and the mirror was paused too. It published to the same topic as the cluster, so that the two contended for it.
Nodes got two or three faults at once, often with no majority left: kills, pauses, whole and partial cuts, slow links, and disks that were empty, old, flipped, full, slow, hung or failing.

| run | code | what | faults | exposures | alerts | watcher's kills | worst wait on the stream, and on Kafka, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 17 | `ce34a563` | Five nodes, and a watcher with default options. 15 disks came back empty, and 13 faults put back an old copy of all or a part | 110 | 1,031 | 271,819 | 58 | 28.5, 32.5 |
| 18 | `ce34a563` | `--chip-deadline 6`. 44 exposures lost a chip, and 32 of those came late | 29 | 222 | 54,079 | 14 | 36.3, 39.0 |
| 19 | `ce34a563` | `Soak` at full size under `scripts/fault`, one fault at a time, with its watcher, Python and Kafka options | 23 | 50 | 3,401,067 | 33 | 10.4, 24.8 |
| 20 | `ce34a563` | Of three nodes, one is old, one empty and one silent; then `go-on --without`. Only one exposure was lost | 3 | 230 | 63,581 | 11 | 55.3, 58.2 |
| 21 | `af660e05` | The same, with 17 acknowledged exposures lost. Each was sent again, and kept its receipt and its bytes | 4 | 252 | 62,753 | 14 | 5.6, 57.3 |
| 22 | `af660e05` | Three rival uploaders with receipts. Three nodes were added, and five removed | 30 | 520 | 117,199 | none ran | 12.1, 22.2 |
| 23 | `41e76055` | Run 17's seed again, with the writer mended | 76 | 481 | 127,240 | 23 | 17.0, 8.0 |

The topic held no repeat in any run but 19, where they were not counted. Run 20 was not repeated on a lone node. Up to four runs shared eight cores of a busy machine, and the waits include time without a majority, so they judge nothing.
That load starved the watcher, so runs 18 and 20 were ended before their planned 40 and 4 faults. Run 23 was ended before its 110 for lack of time.
In runs 20 and 21, look-ups and 425s were not judged until the lost exposures were back.

**The checker catches planted faults.** It caught each of 32 changes to run 18's record, such as a lost alert, a short history, a second receipt, an upload before the seal fitted, and a gap or a swap on Kafka. None was planted in the product.

**One false alarm.** The checker first failed run 17, for 11 uploads that began before the writer had finished. The writer's "half" of a file with only a header was the whole file, which it later wrote again.
In all 11, the only file written after the upload began was such a one. Judged by the times of the other files, the same record passes. The writer now leaves such a file empty, and run 23 passed the unchanged check. Nobody else has read that change.

**Not tried:** power cuts that lose unsynced writes, clock jumps, HTTPS, an upgrade under load, a restore from a backup, faults of the mirror's or the brokers' disks, and long histories. Changes after `41e76055`, some of them to the watcher, were in no run.

After the watcher's last fixes, the first kind of run was repeated on 7cf83ed4 with another seed: 55 faults, 418 exposures, a worst wait of 11 s on the stream, and no repeat on Kafka. Every promise held, and a lone node gave the same bytes and receipts.

## On one machine

| check | result |
| --- | --- |
| An outage of 20 minutes, with 40 exposures of full size saved while a tile was away; then 429; then 20 more | The same bytes as with no outage, live and replayed |
| The same, with all nodes down and the files waiting for `ingest --watch` | The same bytes |
| 300 subscribers (20 full, 280 filtered), and 300 full ones, with a kill during about 400,000 detections | Each got exactly its own alerts |
| Planted: the guard lets any voter in | `RejoinEndToEndTest` fails, because the voter that forgot does not wait |
| Planted: acknowledging before the commit | `FaultsEndToEndTest` fails: exposure 350 was acknowledged, and the log ends at 349 |

**The first `FaultsEndToEndTest` was wrong.** On two cores it once stopped saving for good, and we suspected the
election. The nodes' logs, from a repeat, said otherwise: the test had flipped bits in two running voters' logs, gone on
before their scrubs came round, and then killed all three and restarted those two. Only the dead node still had the last
entries, so waiting for it was right. The test now demands that a running node finds and mends its rot before the next
fault. Its seed, load, order of faults and limits are as they were.

**A second look at that change found it right, but not quite as strict.** Every assertion and limit is unchanged, the order of
faults is drawn before the first is dealt, and the demand to mend within 90 s is new. The first form asked for progress
where the promises say wait. But it also, by accident, let rot stand in two logs through a later crash, and the new form
never does; `RandomFaultsTest` spoils one voter at a time. `RejoinTest.twoRottenVotersWaitForTheSoundOne` now deals that case
on purpose: no leader without the sound voter, and nothing lost with it. With that, the two are as strict. The new wait also
ends if a trim takes the rotten segment, so it shows that the rot is gone, not that the scrub found it; `RejoinTest` shows that.

Four other changes to tests were read by someone who had not made them.

| change | verdict |
| --- | --- |
| `TopicReader` reads to each partition's very end | Stricter. It used to stop at the stable offset, and could miss a late repeat as well as a late alert |
| `SameStreamEndToEndTest` compares whole responses | Stricter: headers and block bounds too, in four variants |
| `TestCluster.pause` waits until every thread has stopped | As strict, since no assertion, seed or load changed. It needs Linux's `/proc`, and has no deadline of its own |
| The outburst example lists from 0.15, where it had 0.5 | **Weaker.** Its test passes by the lower default: the clean riser scores 0.19 at most, and the flare and the steady star 0.04. That is a miss of the score, and [the manual](../docs/reference/alerts.md#what-it-misses) now names it. `RecipeTest` still demands 0.5 of a rise after a long past |

## Tests changed after `a072551`

A model that made none of these changes read each against its earlier form.

| change | verdict |
| --- | --- |
| Seed 41528 gave way to `MembershipTest` | Stricter. With the fix taken out, `MembershipTest` fails and the seed passes, so the seed had stopped guarding it. The seed also passes with the fix in. The new test sends no exposures; the 1,000 seeds still move shards under load |
| `ReadinessTest` has its own clock, and asks what an arrival lacks | Stricter in what it holds back, but **weaker in one limit**: a marked or renamed file was due within a minute, and was now first looked for after 59. It is now due after 1 s |
| `WatchEndToEndTest` starts its watcher in each test | As strict. The three old cases keep `--settle=0.3`, their steps and their limits; two new ones run the default |
| `RehearsalTest`: 24 exposures of 10,000, where it had 8 of 25,000 | Stricter. The sizes are the product's. Each stream is now decoded and counted, where one total was |
| `SlowReadersTest` runs over HTTPS too | Stricter. The old cases keep their memory, counts and time limit, and one is new |
| `bench.Checker` reads six parts once, and not the whole stream and then each part | As strict. The verifier holds the six to be complete and disjoint. Every timed stream must still match a checksum that depends on order, now of their merge, and a timed part must match the alerts that its hash selects. A new case swaps two parts |
| The benchmark's floor is the best of three, and counts parts and filters | Stricter for `fan-out`, the only case that had one |
| `Simulation` and `Listener` take filters | As strict. Without one, the selection and the draws are the same, and the thresholds stand. The 200 filtered seeds are extra |
| `Folders.copy` stands for four ways to copy, in `RejoinTest`, `RandomFaultsTest`, `Mishaps` and two others | As strict. Files that are written over keep their identity, which the raft tests need; the others copy into an empty folder |
| `Voters` can lose calls and delay replies | As strict: by default it does neither |
| `LostEntriesTest` wants a node with a lost map to take its shards back, where it wanted it to stop | Stricter. The product changed, and the test now drains the node first and compares maps and shards |
| `LeadTest`, `ClientTest`, `AlertStreamTest`, `KafkaBenchmark`, the Python stream tests | They only gained cases or checks. No old Kafka test changed |

That model then changed two tests itself, which nobody else has read: the line in `ReadinessTest`, and `SievesTest`, whose case of
a forgotten sieve now fills the product's bound where it had set a bound of four.

## Tests changed for release 2

A model that made none of these changes read each against its earlier form.

| change | verdict |
| --- | --- |
| `MirrorFaultsEndToEndTest` damages `register/tail`, since its earlier file is no longer written | As strict. It still demands that the file is set aside, that shards are copied, and every promise |
| `FaultsEndToEndTest` and `Soak` send other content with its own type | As strict: both still demand a 409 |
| `CatchUpEndToEndTest` drops a table of coverage beside each exposure | Stricter. Its counts and times are the same, and limits are now checked too |
| `RejoinTest` expects `MustRestart`, where it expected a message | As strict |
| `TestCluster` keeps 64 shards, where the default rose to 256 | As strict, but the fault tests in the suite no longer run with the default |
| `WebPageTest` is 16 tests, where it was one | Each old assertion has a counterpart. An empty console is now demanded only after the first view, and later one 404 is allowed |
