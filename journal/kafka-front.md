# The nodes answer Kafka's consumers

**State:** the front is built as far as "What is built" says, and only its tests start it. The publisher serves users until [the remaining steps](#the-remaining-steps) are done.

## The problem

The publisher keeps an exact copy of the alerts in a system that it does not control. That took 6,944 lines, gave 59 bugs, and broke the minute in two fault records.
A filter of one's own needs the operator and a rolling restart. A prototype showed that stock consumers can read from a node that stores no record at all, if it can name each alert by a dense offset.

## What is built

| package | owns | start at |
| --- | --- | --- |
| `publish.offsets` | The stored counts, and the ranges of offsets. It is pure | `TopicOffsets` |
| `publish.topic` | Counting each exposure, and reading a partition through `publish.pull` | `CountedTopic`, `PartitionReader` |
| `serve.coordinator` | Kafka's group coordinator, its writer and loader, and the fenced state | `ConsumerGroups`, `CoordinatorState` |
| `serve.kafka` | Sockets, limits, TLS, SASL and 20 kinds of request | `KafkaSession`, `KafkaRequest` |

Four things are handed in, and only tests supply them so far: the `BrokerView`, the list of `TopicDefinition`s, the `CoordinatorStore` and the `KafkaLogins`. `TestFronts` shows the wiring.
Netty's loops only move bytes. Each request and each topic's counter has a virtual thread, so that code is plain and blocking, and the simulation does not run it.

## Offsets

An offset is a function of three things that every node has: the topic's origin, the timelines, and the count of each exposure and part. So nodes agree on offsets without a message.

Each timeline has a range. It begins at its fork's milliseconds since 2025, times 2^22, and runs densely through the exposures that no later fork has replaced. A topic's first range begins likewise at the time when it was made, and that of `alerts` at 0.

| choice for a range's start | outcome |
| --- | --- |
| The number of forks, times a constant | One backup restored twice uses an offset twice. With this, 109 of the model's 150 seeds fail |
| Time, times 4,096 a millisecond, which fits in a double | Not built. A topic with a long past can be counted faster than that, and a fork soon after would land among its offsets |
| Time, times 2^22 a millisecond | Chosen. It lasts until 2093. A tool that holds offsets as doubles shows a lag only to within some tens after a fork, or in a user's topic |

If a fork's clock is behind, its range begins 4 billion offsets above the last known one. A range that a restore has forgotten is kept apart by the clock alone.

An offset in a gap resumes at the next range, and one past the end waits. `OFFSET_OUT_OF_RANGE` is only for a negative offset, and no leader epoch ever ends, so no client resets or truncates.
A record's header `skytile-timeline` names its range's timeline. Its timestamp is the exposure's `mjd`, or an earlier exposure's if that is later. That is TAI, so a seek by UTC starts 37 s early and skips nothing.

**One case is open.** Restore a backup of exposure 10, go on, and then restore a backup of exposure 20 of the *first* history. The survey has now forgotten the second timeline.
A consumer that read there resumes at the newest fork, and never gets the first history's 11 to 20. Those have lower offsets than its own, so no fetch can give them. The same backup twice, or an older one, is right.
The model asks of such a consumer only that it gets the present timeline. An offset that lies implausibly far into a gap could be refused, but then a stock consumer resets to the end, which is worse. Step B6 has the remedy.

### The marker lost alerts

A control record just below the next range leads a consumer over a gap, so that it finds the end before any new alert. The prototype used an ordinary commit marker, and so did we at first.
But [librdkafka commits a marker that it has only prefetched](kafka-without-transactions.md). kcat read 5 of 360 alerts before a fork and closed, and its group then skipped alerts.

The marker's key now has version 1. librdkafka steps past such a one without queueing it, and the other clients treat it as any marker. librdkafka then never commits the far side of a gap,
so `OffsetFetch` shows an offset in a gap as the gap's end, which means the same. That also makes a stopped consumer's lag true if it stands at the fork. One that stands before the fork has the gap in its lag.

## The counts

A row is an exposure with at least one alert: its id, its time and each part's running total, which is 80 bytes for 8 parts. Pages of 64 KiB are files in a folder for each topic, and are found by bisection, with no index.
Only the last page is in memory. `alerts` takes about 290 MB for ten years of 1,000 exposures a night (computed).

Every node counts every topic itself, and the counts are a cache that costs time to lose, never an answer. A page is synced when it is full, and the last one every five minutes. Each names the timeline in which it was written, so opening cuts it at any later fork.
A page that fails its checksum is deleted, and counting starts again from there. Meanwhile readers wait, and a request for the end waits for the last decided exposure or is refused.

Logging the counts lost: 300 topics would add about 10 KB to every exposure's entries, and mirrors would need them in the feed.
Past the head log, counting again is a replay. So pages must reach backups, and a new node must copy them from a peer (step A3). They need no agreement for that, since any whole page of a known timeline is right.

## Who leads a partition

Any node can serve any partition, so leading only spreads the load, and needs no fence. A topic's partitions go round the members, from a place that its id picks. Only those of a node that is not live move.
A node that cannot count or stream answers `NOT_LEADER_OR_FOLLOWER`, on which every client keeps its offset and asks again.

The log's leader should make the view from its heartbeats, and send it with their answers. Its epoch is the larger of the last one plus 1 and the seconds since 2025, since clients ignore an epoch that falls, as a counter would at a restore.
A node that is out of touch must close its Kafka connections, or it would go on giving out its old view. A mirror is a cluster of one.

## Consumer groups

Kafka's own coordinator runs on one node, with one partition, and stores members as well as offsets. It is made only when that node is chosen. It should be the log's leader.
Its 14 jars are on every node's class path, and were already in the release for the embedded brokers.

| store | verdict |
| --- | --- |
| The coordinator's disk, copied to others later | Loses acknowledged commits |
| Files on a majority, fenced by the log's term | Needs its own recovery, change of voters and guard for a wiped disk. That is a second Raft |
| A second Ratis group | Wholly out of the exposures' way, but doubles the guard, `go-on` and changes of voters |
| Entries in the one log, paced | Chosen. It survives just what exposures survive, with no new protocol |

One write is in flight, it has at most 256 KiB, and 50 ms pass before the next. So the log gets at most 20 such entries a second, however many commit, and an exposure's entry is behind at most one.
A consumer that commits after every record gets 20 a second. The state must stay out of the outlook, the feed and backups. **This has not been measured on the real log.** If uploads notice, the second group fits behind the same interface.

**The fence** is in `CoordinatorState`, where writes are ordered. A claim begins an epoch and returns the whole state, and only that epoch's writes count, each in its turn. A commit is answered only once its write has counted.
After any write that fails, the coordinator is dropped and a new claim loads the truth. A deposed coordinator can still show an older offset, which only repeats alerts.

A group is stored as `LOGIN/ID`, so logins cannot reach each other's groups. All anonymous clients share theirs. Offsets outlive their topic, so a group starts at the beginning of one that is made again. They expire after 90 days without a member.

## Limits

| what | limit | past it |
| --- | --- | --- |
| a request | 256 KiB, and 2,048 elements in an array | The connection is closed, for the size before the body is read |
| requests in memory | their bytes while they arrive, and 64 times that once decoded | Stalled or greedy clients are evicted |
| a fetch | 8 MiB, and a wait of 30 s | It is answered with what it has |
| unsent answers | the share of that name | A fetch stops early. Stalled clients are evicted |
| one alert | half of that share | `MESSAGE_TOO_LARGE`. It is never skipped |
| a group | 1,024 members, and 256 KiB for their record | The coordinator refuses |
| the groups' store | a size that the wiring gives, and 4 MiB queued | What would grow it is refused, with the rest of its batch |

The fuzz test found two faults in `kafka-clients`. Its keyed arrays take quadratic time when keys repeat, so that the test of 60 KB requests did not end in five minutes. Hence the bound on arrays.
And its refusal of a `Produce` throws if the records are null.

Kafka's own SCRAM server turned away Debian's kcat (librdkafka 2.0.2), which puts its nonce in front a second time. `ScramChallenge` uses Kafka's messages and hashes, and accepts a nonce that ends with ours.

## What was measured

| check | result |
| --- | --- |
| The model of offsets: forks, restores, topics made again, power cuts and rot | 10,000 seeds pass. Four planted faults fail 109, 91, 39 and 4 of the suite's 150 |
| A real node, a mirror and two fronts: Java and kcat against the HTTP stream | The same keys, bytes and order in all 8 parts of 8,400 alerts. kcat also agrees on a filtered topic, from within an exposure |
| kcat reads 800 MB of made-up alerts of 10 KB, on three shared cores | 0.7 to 1.25 s, and 1.7 core-ns a byte in the warm server |

The prototype took 0.5 to 0.9 core-ns a byte. Ours copies each byte five times: into the value, the batch, the partition's records, the answer and the socket's buffer.

By hand, five more clients read a made-up survey in a group: through a restart before a fork, a live fork, and the loss of the coordinator's front.

| client | result, of 720 alerts |
| --- | --- |
| confluent-kafka 2.14, with either group protocol | Each once |
| kafka-python 2.3.0 | Each once |
| kafka-python 2.0.2 | It also hands out each marker as a record, so the manual must ask for a newer one |
| aiokafka 0.7.2 | Each once. It then hung in `stop()`, just after the coordinator's loss. The cause is not known, and no newer release was tried |

Not tried at all: a front inside a node's process, a real fork, a frozen node, an alert that is read in parts, and MirrorMaker.

## The upgrade from the publisher

1. The operator names an exposure N that is not saved yet. Until then a survey that publishes does not get release 5's feature level.
2. That declares `alerts`, and each topic of `kafka-topics`, with N as the first exposure and the present as its time. So every old offset lies in the gap below the first range, and resumes at N.
3. The old leader's publisher must have completed the exposures before N. If it has gone further, those alerts only repeat.
4. A consumer reads its old topic to the end, and then changes its addresses. Its offsets stay on the old brokers, so it must start with `auto.offset.reset=earliest`.

Partitions now follow `part=I/N`, and not the key's hash. An object's order therefore holds across the change only for a consumer that finishes the old topic first. Embedded brokers must run until their consumers have done so.

## The remaining steps

A and B can be done side by side. A owns `publish.offsets`, `publish.topic`, fetching and `node`. B owns `serve.coordinator`, `GroupAnswers`, logins and the ledger's part.
A1 comes first, since B's tests on real processes need it.

**A. Nodes, topics and delivery**

1. Start the front in `Frontend`, on a fourth port of each member, with the view as above. Give it HTTP's limiters for requests, answers and connections, and `AcceptBrake`: `KafkaLimits.ofProcess` makes a second set, and ignores descriptors. Share the code that listens.
2. Declare topics with `DeclarationKind`: `PUT` and `DELETE /v1/topics/NAME`, the command line and Python. The document holds the `TopicOrigin`. A watchlist or region is too large for it, and needs a file that it names by hash. Add JSON values, the registry's subjects and versions, and a bound on a past start.
3. Put counts into backups, loads and a new node's first start. Delete a topic's folder once a quorum read shows that it is gone. Counters that catch up should take turns, since each is one of a node's 64 replays, and cannot be evicted.
4. Count the 256 KiB that each open partition reads ahead in a share of memory. A consumer that is behind takes a replay for each partition, so eight such consumers fill a node: read its partitions through one stream, or count them as one. Close the readers of a connection that has stopped fetching. Run requests at delivery's niceness, which virtual threads lack.
5. Test an alert that is read in parts, and log one that is too large. Add the topic `notices`.
6. Write records straight into the socket's buffer, and try compression. Then time 300 groups beside HTTP and a real broker.

**B. Groups, faults and the take-over**

1. Make `CoordinatorStore` two kinds of entry in the log, behind the feature level, with the state and its epoch in snapshots. A mirror needs a synced file instead. Measure uploads while 300 groups commit.
2. Declare groups with tokens, and keep both SCRAM credentials in the document, for `KafkaLogins`. Count a login's connections under its group, and not its address.
3. Admit a request before the coordinator sees it: cap each login's groups and members, and give anonymous groups a cap and a shorter life. **Until then, members that are still joining take memory without a bound, and one client can fill the store.** Kafka's code also logs an error for a full store, and for some senseless joins.
4. Add `DescribeConfigs` and `DescribeAcls`, and try `kafka-consumer-groups` and MirrorMaker 2. Its recipe must allow for timestamps that are far from now.
5. On real processes, with all five clients: a killed node (5 s), a frozen or cut-off one (15 s), and a history that is resent, replaced or lost twice. Find out why aiokafka hung.
6. Close the open case of offsets. Let `restore` and `promote` be told the earliest exposure at which any forgotten timeline forked, and fork there: the exposures after it then get new offsets, and at worst repeat.

When all of that passes: the upgrade, the manual's pages, and the deletion of the publisher and the embedded brokers.
