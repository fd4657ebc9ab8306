# The nodes answer Kafka's consumers

**State:** every node and mirror serves consumers, and the publisher is deleted. [The manual](../docs/internals/kafka.md) says how it works. This page says why, and [what remains](#what-remains).

## The problem

The publisher kept an exact copy of the alerts in a system that it did not control. That took 6,944 lines, gave 59 bugs, and broke the minute in two fault records.
A filter of one's own needed the operator and a rolling restart. A prototype showed that stock consumers can read from a node that stores no record at all, if it can name each alert by a dense offset.

## One port

The plan was a fourth port, and a listener whose lines repeated HTTP's. But a Kafka request begins with the high byte of its length, which is zero, and no request of HTTP does. So `ProtocolSwitch` looks at the first byte behind TLS, and hands the connection over.
The listener, the certificates, the brake on accepting and all three limiters then exist once. No firewall changes, a mirror needs no option, and no cluster whose nodes lie three ports apart breaks. The cost is that an operator cannot close Kafka's port alone.

With `kafka=embedded` every node also binds the old address with `SO_REUSEPORT`, so it answers while any node lives.

## Offsets

Release 5.1 [places the ranges otherwise](kafka-offsets-without-a-clock.md), and refuses an offset past the end. This section is about 5.0.

An offset is a function of three things that every node has: the topic's origin, the timelines, and the count of each exposure and part. So nodes agree on offsets without a message.

Each timeline has a range. It begins at its fork's milliseconds since 2025, times 2^22, and has every alert of that timeline's history at its rank in the partition, as far as no later fork has replaced it. A reader from the start enters it at the fork's rank. A topic's first range begins likewise at the time when it was made, and that of `alerts` at 0.

| choice for a range's start | outcome |
| --- | --- |
| The number of forks, times a constant | One backup restored twice uses an offset twice. With this, 109 of the model's 150 seeds fail |
| Time, times 4,096 a millisecond, which fits in a double | Not built. A topic with a long past can be counted faster than that, and a fork soon after would land among its offsets |
| Time, times 2^22 a millisecond | Chosen. It lasts until 2093. A tool that holds offsets as doubles shows a lag only to within some tens after a fork, or in a user's topic |

If a fork's clock is behind, its range begins 4 billion offsets above the last known one. A range that a restore has forgotten is kept apart by the clock alone.

An offset in a gap resumes at the next range, and one past the end waits. `OFFSET_OUT_OF_RANGE` is only for a negative offset, and there are no leader epochs, so no client resets or truncates.
A record's header `skytile-timeline` names its range's timeline. Its timestamp is the exposure's `mjd`, or an earlier exposure's if that is later. That is TAI, so a seek by UTC starts 37 s early and skips nothing.

### A timeline that the survey has forgotten

Restore a backup of exposure 10, go on, and then restore a backup of exposure 20 of the *first* history. The survey has now forgotten the second timeline.
A consumer that read there resumed at the newest fork, and never got the first history's 11 to 20, whose offsets were lower than its own. Our model had excused that case. Once it demanded no skip after any restores and promotions, 79 of its 150 seeds failed.

| remedy | outcome |
| --- | --- |
| `--reread-after 10` on `restore` and `promote` | Built first, and removed. By default it skipped in silence |
| Refuse an offset that lies implausibly far into a gap | A stock consumer then resets to the end, which is worse |
| Bound the fork by the forgotten range's time | On paper. The time bounds what it kept from above, and we need a bound from below: it may have come from any old backup |
| A coarse place of the fork in the offset | On paper. Seconds take 31 bits and ranks 32. And the forgotten timeline's parent may be forgotten too, so the place must be the lowest of all its forks, which is the upgrade or the first reboot |
| A hash of the parent and the fork in the offset | On paper. It is exact for one backup restored twice, but with room for a night's alerts it takes one stranger in 4,096 for a sibling, and then skips |
| A record of each restore, left with the backup | On paper. It must name the range, whose time the first leader draws later. A record of the restore alone cannot exclude a fork from another copy |
| A range names all ranks, and an unknown offset resumes at rank 0 | Chosen. It stores nothing, and removed a field from the log |

An offset up to 2^28 past the end of a known range is that range's own, and resumes at the fork. Any other is a stranger's. So an alert can have an offset in several ranges, but no offset has two alerts.
**The cost is that one backup restored twice repeats the whole topic** for consumers that read in between, and so does a restore after a lone node's reboot that no backup has seen. A stopped group pays that at any restore, since its commits are gone.
A consumer from a timeline that began *later* than the serving one, as when an old cluster reboots beside its successor, is past the end, and waits until the next fork.

The manual's rule for repeats had the same fault, which stock consumers showed through five restores. It kept one highest offset for each partition. A restore forgets commits, so a group starts again at the topic's beginning, and is not led to the newest range.
A consumer that had been stopped during one timeline, and had read a later one, then dropped 130 of a partition's 477 alerts unread. The rule now keeps an offset for each timeline, and the model holds it to that.

Notices had the same fault. Their topic repeats them just below the next fork's offset. A cursor is text and has room, so it also names the last notice before its fork, and the common cases repeat nothing.

### The marker lost alerts

A control record just below the offset at which a consumer goes on leads it over a gap, so that it finds the end before any new alert. The prototype used an ordinary commit marker, and so did we at first.
But [librdkafka commits a marker that it has only prefetched](kafka-without-transactions.md). kcat read 5 of 360 alerts before a fork and closed, and its group then skipped alerts.

The marker's key now has version 1. librdkafka steps past such a one without queueing it, and the other clients treat it as any marker. librdkafka then never commits the far side of a gap,
so `OffsetFetch` shows an offset in a gap as the gap's end, which means the same. That also makes a stopped consumer's lag true if it stands at the fork. One that stands before the fork has the gap in its lag.

## The counts

A row is an exposure with at least one alert: its id, its time and each part's running total, which is 80 bytes for 8 parts. Pages of 64 KiB are files in a folder for each topic, and are found by bisection, with no index.
Only the last page is in memory. `alerts` takes about 290 MB for ten years of 1,000 exposures a night (computed).

Every node counts every topic itself, and the counts are a cache that costs time to lose, never an answer. A page is synced when it is full, and the last one every five minutes. Each names the timeline in which it was written, so opening cuts it at any later fork.
A page that fails its checksum is deleted, and counting starts again from there. Meanwhile readers wait, and a request for the end waits for the last decided exposure or is refused.

Logging the counts lost: 300 topics would add about 10 KB to every exposure's entries, and mirrors would need them in the feed.
Past the head log, counting again is a replay. So a node that is behind first copies pages from two peers, and a backup copies them by the same code. They need no agreement, since pages end at the same rows everywhere, and any whole page of a known timeline is right.

Counting `alerts` lists every row, and on every node that would cost each survey its rows times its nodes, Kafka or not. So a counter without a filter rests while nobody reads it on that node, and wakes about every five minutes. [One node then counts](bugs/every-node-counts-the-past.md), and the others copy its pages, so the cluster lists each row once.
A benchmark of under two and a half minutes therefore never pays for it. Its cost at a saturating load is not measured.

kcat's `-e` stops at the high watermark, and at first it ended with nothing while a counter caught up. A node that knows of an uncounted exposure now reports a watermark one past its counts.

## Who leads a partition

Any node can serve any partition, so leading only spreads the load, and needs no fence. A node that cannot count or stream answers `NOT_LEADER_OR_FOLLOWER`, on which every client keeps its offset and asks again.

The first design had leader epochs, which had to rise across restores, and so came from the clock. But epochs exist to tell a client that its offset now names another record, and here none does. With -1 throughout, all five clients pass, and the epoch, its checks and one kind of request went.

The view does not ride on the heartbeats. Each node keeps one report waiting at the leader, for up to a second. That is a fifth of the heartbeats' messages, carries a change of topics within 200 ms, and stays out of the simulated logic.
The answer follows a quorum read, or a leader that is cut off would tell clients that it alone is left.

A consumer that subscribed right after `topic add` was told that the topic was unknown, and kcat gave up. A node now reads the ledger before it says so.

## Consumer groups

Kafka's own coordinator runs on one node, with one partition, and stores members as well as offsets. It runs on the log's leader, and only once a consumer asks.

| store | verdict |
| --- | --- |
| The coordinator's disk, copied to others later | Loses acknowledged commits |
| Files on a majority, fenced by the log's term | Needs its own recovery, change of voters and guard for a wiped disk. That is a second Raft |
| A second Ratis group | Wholly out of the exposures' way, but doubles the guard, `go-on` and changes of voters |
| Entries in the one log, paced | Chosen. It survives just what exposures survive, with no new protocol |

One write is in flight, it has at most 256 KiB, and 50 ms pass before the next. So the log gets at most 20 such entries a second, however many commit, and an exposure's entry is behind at most one.
A consumer that commits after every record gets 20 a second. The state stays out of the feed and backups.
The log used to be trimmed only when exposures' files were freed, and commits go on all day, so 16 MiB of them now start a trim too. A mirror has synced files instead.

**The fence** is in `CoordinatorState`, where writes are ordered. A claim begins an epoch and returns the whole state, and only that epoch's writes count, each in its turn. A commit is answered only once its write has counted.
The epoch is random: with a counter, a deposed leader could read back its successor's as its own.
After any write that fails, the coordinator is dropped and a new claim loads the truth. A deposed coordinator can still show an older offset, which only repeats alerts.

A group is stored as `LOGIN/ID`, so logins cannot reach each other's groups. All anonymous clients share theirs. Offsets outlive their topic, so a group starts at the beginning of one that is made again. They expire after 90 days without a member.

## Limits

| what | limit | past it |
| --- | --- | --- |
| a request | 256 KiB, and 2,048 elements in an array | The connection is closed, for the size before the body is read |
| requests in memory | their bytes while they arrive, and 64 times that once decoded | Stalled or greedy clients are evicted |
| a fetch | 8 MiB, and a wait of 30 s | It is answered with what it has |
| unsent answers | the share of that name | A fetch stops early. Stalled clients are evicted |
| read-ahead | Twice 256 KiB a partition, and 64 MiB in all | Each holds twice 16 KiB. Counting it among unsent answers lost on paper: it could fill the room that a fetch needs to drain it |
| one alert | half of that share | `MESSAGE_TOO_LARGE`. It is never skipped |
| a group | 1,024 members, and 256 KiB for their record | The coordinator refuses |
| a login's stored groups, and its pace of joins and commits | in the manual | Refused or delayed before the coordinator sees it |
| the groups' store | 32 MiB, and 4 MiB queued | What would grow it is refused, with the rest of its batch, which may be other logins' |

The fuzz test found two faults in `kafka-clients`. Its keyed arrays take quadratic time when keys repeat, so that the test of 60 KB requests did not end in five minutes. Hence the bound on arrays.
And its refusal of a `Produce` throws if the records are null.

Kafka's own SCRAM server turned away Debian's kcat (librdkafka 2.0.2), which puts its nonce in front a second time. `ScramChallenge` uses Kafka's messages and hashes, and accepts a nonce that ends with ours.

## Groups, topics and notices

Groups and topics are declarations, so they reach backups, mirrors and a promotion with no new code. But declarations rode in every read of the outlook and every poll of the feed, and 300 groups with a topic each make about 270 KB.
A reader now names the mark of the lists that it has, and is sent them only when they have changed. That also let one declaration grow to 256 KiB, so a watchlist lies in its topic's document, deflated.

`group add` drew the token on the node at first. The client asks a second node when the first is slow, and on a loaded machine the 189th group got a 409 from its own first try. The caller now draws the secret.

Notices could not be derived from the ledger's state: a withdrawal has no place among the declarations, and a resend reorders those that wait. As declarations they would fill that room for good. So the ledger numbers them as it applies commands, and keeps the newest megabyte.

## What was measured

| check | result |
| --- | --- |
| The model of offsets: forks, restores, topics made again, copied pages, power cuts and rot | The suite's 150 seeds pass, and so did 5,000. In its first form, four planted faults failed 109, 91, 39 and 4 of the 150 |
| Java, kcat, confluent-kafka 2.3, kafka-python 2.3 and aiokafka 0.10 against the HTTP stream, through faults, four restores and a promotion | Each has every alert, and no offset names two. kafka-python 2.0.2 hands out each marker as a record. aiokafka 0.7.2 once hung in `stop()`, and 0.10 has not |
| The longest pause of those five, with three nodes on busy cores | 1.4 to 1.8 s if the leader is killed, 1.4 to 4.0 s if a follower is, and 2.0 to 7.2 s if the leader freezes. In one run each, 3.6 to 5.7 s if a follower freezes, 3.3 to 4.9 s if the leader is cut off from its peers, and 4.1 to 4.9 s if a follower is |
| `kafka-consumer-groups` | The lag is 0 after 1,000 exposures that pass nothing, and then exactly the 200 alerts that follow |
| MirrorMaker 2 (4.4) into a real broker, by hand and without TLS | The first copies are the stream's, through kills of the leader, the broker and MirrorMaker |

`GroupsBench` gives 300 groups their uneven shares of an exposure of 400,000 rows, 299,400 alerts in all, from three nodes. Each range is of four to twelve exposures. Both ways give the same checksum, and an upload takes 0.11 to 0.21 s throughout.

| machine and code | way | median wait, s | longest wait, s | core-seconds |
| --- | --- | --- | --- | --- |
| 12 cores, release 4's streams | HTTP | | 0.8 to 1.1 | 10 to 13 |
| | Kafka, at first | | 2.0 to 2.2 | 21 to 25 |
| 32 cores, the new streams and heads in pages | HTTP | 1.2 to 1.3 | 2.4 to 2.8 | 33 to 41 |
| | Kafka | 2.4 to 2.9 | 3.1 to 3.4 | 46 to 53 |
| | Kafka, with all of a topic's partitions on one node | 2.0 to 2.7 | 2.9 to 3.8 | 44 to 61 |
| | three real brokers, from the first record produced | 0.5 | 0.8 to 0.9 | 10 to 13 |

The brokers only pass on bytes that are already made. The aim was 1.5 times HTTP. The last group's wait is 1.25 times, and the processor time 1.4 times, but the median group's wait is 2.2 times.
**The ratio passes only against an HTTP that got slower**, for a reason that has not been profiled. Kafka adds 11 to 14 core-seconds in both settings, and against the first HTTP it missed, at 2.1 times.

Between the two, a reader began to wake its fetch only when it is full or an exposure ends, and counters stopped polling. What that gained by itself is not known.
A profile had put a third of the time in requests, most of them empty fetches. But leading a topic from one node, which leaves a third of those, gained nothing, so partitions stay beside their shards.

### Where the time goes

This is the same load on 8 cores that nothing else used, shared by the nodes and the readers, with four timed exposures in a run. The nearest thing to a limit is the brokers' row above, which only passes on 135 MB of finished bytes, on 32 cores.

| way | runs | median wait, s | longest wait, s | core-seconds |
| --- | --- | --- | --- | --- |
| HTTP | 3 | 0.97 to 1.26 | 1.09 to 1.42 | 9.4 to 14.6 |
| Kafka, under the profiler | 1 | 1.52 to 1.94 | 1.57 to 1.99 | 14.3 to 16.9 |
| Kafka, with read-ahead counted | 2 | 1.65 to 1.96 | 1.71 to 2.03 | 14.7 to 22.5 |
| Kafka, once a pull gives all that it holds | 1 | 1.44 to 1.71 | 1.47 to 1.76 | 13.4 to 15.7 |
| Kafka before that, and a flood, under the profiler, cut short after three exposures | 1 | 6.7 to 10.6 | 6.9 to 10.9 | 47 to 70 |
| The same without the profiler, and with the flood limited to 50 MiB/s | 1 | 4.7 to 11.1 | 5.0 to 11.4 | 36 to 75 |

In two pairs that ran back to back, before and after that change, Kafka's means were 1.53 times HTTP's for the median wait both times, 1.40 and 1.42 for the longest, and 1.41 and 1.36 for processor time. Nothing here was made quicker for it. There is no tail: the last group ends 0.1 s after the median.

Of Kafka's 1,521 samples in Java, 48% are on the senders, 12% on delivery and 8% in Kafka's requests. The JIT compiler took more time than any pool, so this short run also measures warming up.
Picking a partition's rows from its filter's takes 3%. So we did not build one reader for a connection's partitions, which had been the next idea.
What we suspect, from reading only: every node has every topic's filter, for its counts. So it reads the histories of all topics' hits in all parts, though it serves a third of the parts. That would also explain why leading a topic from one node gained nothing.

The flood is `GroupFlood`: 20 consumers of one group read `alerts` from its start again and again, and commit after each poll. It used to run in the readers' process, and now has two cores of its own.
The senders have 60% of the samples, mostly building chunks and filling the spool, and Kafka's requests have 12%. A limit on its bytes helps little, so sending is not the cost.
Its streams start at recent exposures, and so are live. One live stream without a filter has every node read whole sheets, and each chunk is built as a new client of the fair pool, so no group is charged for it.
A gate in the fetch, by which a heavy client waits while light ones are served, lost on paper: it cannot stop that reading, and would starve a broker that takes everything.

## The upgrade

A node whose settings name brokers, or that embeds them and has an earlier release's folder, refuses to start before it labels that folder. `kafka-handover` then declares `alerts` and the settings' topics from that exposure, with the present as their time, so every old offset lies in the gap below and resumes there.

The first plan had the operator name an exposure that is not saved yet. But the publisher is gone from the first upgraded leader on, so nothing would fill the old topics up to it. The operator now names one that the old topics have reached, and the overlap only repeats. No node can check that number.

A mirror is upgraded before its cluster, so it serves a survey that has no timelines yet. A loss of release 4 would use offsets again there, so the mirror then makes its topics anew.

## What remains

- **A flood cost the others three to six times their wait, and the aim is a tenth.** [Its file](bugs/flooding-group-delays-the-others.md) has the cause, and a fix that meets the aim in a model.
- **The median group waits 1.53 times as long as over HTTP,** and the aim is 1.5. Reading only the parts that the node serves should close that.
- Requests run at the priority of queries. Batches are not compressed.
- A watchlist or region must fit in 250 KiB once deflated, which is about 15,000 positions. Topics have no `matches=true`.
- A mirror does not serve groups' topics, since the contract asks it only for `alerts`, and a promoted mirror's own topics must be set again.
- Untested: an alert so long that it is read in parts, and MirrorMaker over TLS. The suite holds pauses only to the minute, unless `-Dskytile.quiet=true` is given.
