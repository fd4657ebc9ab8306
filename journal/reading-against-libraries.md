# Reading the code against what it relies on

## The durable core

Read: `raft`, `rejoin`, `ledger`, `feed`, `tile`, `control`, `store`, `transport`, the data folder and `FolderDisk`.
They were held against the parts of Ratis 3.3.0's source that deal with the segment cache, the log's writer, stepping
down and the follower's timer. Netty and the file system were judged from their known contracts, not from their source.
No way was found to lose an acknowledged exposure within the stated faults. Figures are from a shared machine with a
load average of 60 to 130.

### A dead follower filled the leader's heap

The limit of six cached segments is only the point at which Ratis starts to evict. Segments below every follower's next
index go all at once. The others go one for each signal, and a signal is lost unless the evicting thread is waiting for
it. Each new segment and each read that misses the cache adds one and sends one signal, so every lost signal costs
16 MB for as long as the follower is away. With one of three voters stopped, 1 MiB entries and three threads reading old
ones, as a backlog does:

| log written | segments cached before | after |
| --- | --- | --- |
| 162 MiB | 9 | 3 |
| 402 MiB | 25 | 2 |
| 802 MiB | 51, which is all of them | 3 |

Moving a silent follower's index to the end would not have covered a slow one. So the replicator keeps the index to
itself, and Ratis evicts on a leader as it does on a follower.

### Tiles ahead of the log

"Every read names the exposure that it needs" is safe only while an id keeps its meaning. After a `go-on` that loses
entries, or when a single voter boots with an older log, a tile at exposure 2 would answer for a new exposure 2 with the
old one. It would also propose objects that no longer exist, even if no id is used again.

| option | why not |
| --- | --- |
| At the start, compare each shard's position with the log's | Blind once the log has passed that position again |
| A digest in each manifest | Changes the stored format, and the loader and every copy must carry it |
| Roll the tiles back | They may be the last copy of acknowledged exposures, which is for an operator to give up |
| Only check when a new leader is heard | A node that was paused or cut off is asked for tiles before it hears |

Chosen: a running digest of the register (`Lineage`). A node's shards never pass the lineage that it knows, and that is
written to one file before any manifest. `Continuity` holds it against a quorum read, and stops the node on a mismatch.
For the last row of the table, `go-on` moves the term to the next thousand million, an era, and `Peers` refuses calls
between eras. That needed no new entry in the log. A flush costs one more small synced file.

That left two holes. Older folders under the voters started no era, so a node that ran on answered until it heard the leader, and
never asked again if the term happened to repeat. And a lost map outranked the real one by its version, and spread back to the leader.

| option | why not |
| --- | --- |
| Make every term an era | Each election would shut out every node until it had asked, and a rolled-back log repeats its terms |
| Leap an era whenever all voters vouch | The same old copy leaps to the same era again |
| An identity in the log | It is rolled back with the log |

Chosen: the era is kept in memory alone, and has 22 random bits. A leader hands on the one that it was sure of, and draws another if it
has none, which is so after any rollback, because a voter that kept running would have vouched for the entries. It travels in the high
part of the announced term, so no message changed its form. A node takes its map afresh in each era, and from that era's leaders only.
Its tiles compare whole maps, since the new one may have the very version of the lost one.

While we tested this, a node once stayed without a leader after its disk healed. Four clusters that repeated the fault showed it three times
in 15 rounds. The cause was older: every report to the former leader put off the search for a new one, and tiles that went on following
reported several times a second. With a clock of its own for the search, 56 rounds passed.

A voter that ran on behind a cut, with commits that were given up, was a second fault. Ratis never cuts back past its
commit index, so it refused the new leader for ever and said nothing. It now stops, and follows after a restart.

### A leader on a slow link

There were two ways to stall, and heartbeats passed in both.

- **Entries do not get out.** Ratis hands over only to a follower that holds every entry, which is the very thing that is
  slow, so the leader steps down. Its wait after stepping down applies only to a lost majority, and the old leader has
  the longest log, so we hold back its requests for votes for five seconds. A leader cannot tell its own link from slow
  followers, and if all are slow, leaders that keep stepping down would commit nothing. So each does it once, and not
  again until a calm minute (`Drag`).
- **The exposure does not get in.** The log is then idle, and the leader sees nothing. The node that forwards the
  exposure says so after four seconds, and the leader hands over if it really has not arrived (`SlowSaves`).

Both are tested on made-up links, and neither on a real one that is capped.

### One shard stopped all upkeep

A round of flushes ended only when each of its shards had succeeded. One shard that always failed kept the rest from ever
being flushed again, and the node stopped following at its bound on memory. Failures now wait for the next round.

### A real full disk

Three nodes on one tmpfs of 600 MB, with exposures of 20,000 detections. It was filled three times, leaving 0, 7 and
20 MB, and all nodes were restarted once while it was full. Each time the PUT that did not fit got 503 after 10 to 12 s, and
each node said that its disk was full. The next PUT was saved within two seconds of freeing the space. A replay gave
540,000 alerts for the 27 acknowledged exposures, which is all of them. Nothing needed mending.

### Read, and left

None of these was provoked.

- After a failed `fsync`, Linux may mark the pages clean. The log restarts, reads its last entries from the page cache
  and counts them as synced. A power cut then leaves that one voter with a damaged log, which the guard handles.
- A missing or damaged `lineage` file counts as no history, so that node's shards are not checked at that start.
- The hand-over from a slow disk is tested as a rule on indexes, and not on a slow disk.

## A second reading, with the libraries open

| library | read as | classes |
| --- | --- | --- |
| Ratis 3.3.0 | source | `RaftServerImpl`, `LeaderStateImpl`, `LeaderElection`, `TransferLeadership`, `ServerState`, `VoteContext`, `FollowerState`, `FollowerInfoImpl`, `ConfigurationManager`, `StateMachineUpdater`, `SegmentedRaftLog` with its worker and output stream, `LogAppenderDaemon`, `AwaitToRun`, and parts of `RaftConfigurationImpl` |
| Avro 1.12.2 | source | `DataFileStream`, and parts of `BinaryDecoder`, `DeflateCodec` and `ZstandardCodec` |
| Kafka's client 4.4.0 | decompiled | the sending and transactional paths of `KafkaProducer`, `TransactionManager` and `Sender`; `RecordAccumulator`'s splitting |
| Netty 4.2.21 | decompiled | `HttpServerCodec`, `HttpObjectDecoder`, `QueryStringDecoder`'s parameters, `IdleStateHandler`'s reader, `SslHandler`'s closing |
| Mime4J 0.8.15 | decompiled | `MimeEntity` |

No source jar could be had for the last three, so the jars that we ship were decompiled with Vineflower 1.11.1. Kafka's
broker, consumer and admin client were not read, nor were the compression libraries. The code for HEALPix, MOC, cone search
and the file system was read again and showed nothing, but their standards were not opened.

### Replacing a voter could lose acknowledged entries

We took Ratis to do joint consensus. But a new leader's first entry (`StartupLogEntry`) names only the new voters, whether
or not the joint entry was committed. So with A, B, C going to A, B, D, a re-elected A commits with D alone, while B and C,
who never heard of the change, elect one of themselves. `VoterChangeTest` lost acknowledged entries in this way.

Voters now change one at a time, so that any two majorities meet. The order matters: with two of five dead, removing a
live voter first would leave no majority. The price is a moment with four voters.

`ServerState.updateConfiguration` also drops every change of the voters from a call's first index on, even when the call only
repeats entries and the log keeps the later change. Such a call is now given to Ratis as a probe.

### A slow disk left the log without a leader

A vote waits for two syncs. Ratis drops a vote that misses the election's timeout of 0.6 to 0.9 s, and asks again in a new
term, which costs two more. The slow voter can win by itself, but not once its log is behind, and a leader with a slow disk
hands over. Three real nodes took 20,000 detections an exposure, one follower's syncs were each delayed by 500 ms, and the
leader was killed.

| code | traffic | outcome |
| --- | --- | --- |
| before | an exposure a second | The slow node led for a moment. Then there was no leader, until the run was ended four minutes later |
| after | the same, twice | Every promise was kept. The worst waits were 9.7 and 6.9 s |
| after | 150 exposures, as fast as they were taken | Every promise was kept. A leader came after 23 s, and the worst wait was 51.5 s |

Longer timeouts for all would slow every failover, and Ratis fixes them when it starts. So a voter that has called six
elections in vain restarts its log with timeouts of up to 6 s (`Candidacy`). Ratis starts each follower's silence at the
longest timeout, which would have made such a leader step down at once, so the replicator now starts it at zero.

### A hand-over that failed fast never ended

If the call to the successor has failed by the time that `TransferLeadership` looks, it answers the request, sets no timer,
and leaves the hand-over pending. The leader then keeps its lead and refuses every entry. It is a race, which 2,000
hand-overs to a dead voter met. The failure now reaches Ratis as a refusal, so the timer is always set.

### The Java client took some cuts for the end

`DataFileStream.hasNext` swallows an `EOFException` inside a block. If the bytes stop within a block's size, it says that there
is a block, and still holds the one before. A node's own cut is an HTTP error and never got that far, but a proxy may end its
answer properly. The client now walks the blocks itself. A stream with an end is over only after the last exposure's mark,
or when a second connection ends in the same place.

The Python package now does the same, and the web page waits for its exposure's mark. Python also raised errors that it did
not take for cuts, when the bytes stopped after the header or inside a block's marker. And "the same place" is too weak by
itself: a proxy that ends idle answers ends two there while the range's last exposure is yet to come. So in Python the second
connection must not have held even a heartbeat. The Java client now asks that too.

From JDK 26 on, a request's timeout also bounds its body ([the change](https://github.com/openjdk/jdk/pull/27469)), which
would cut every stream after 15 s. The client now times only the head. That was not run on JDK 26.

### Kafka, and deflate

Each was reproduced first.

| fault | reproduction | remedy |
| --- | --- | --- |
| A broker that has lost its link to the controller still tells an old end of `skytile-positions`, so a new publisher repeats alerts | Three brokers, with that partition's leader cut off. The 24th new publisher went back an exposure, and committed that | Commit a record there first, and read to its offset. None of 81 went back. Another 45 had not begun within the 3 s that they were given |
| Brokers refuse a record whose time is over an hour ahead, so a leader's wrong clock stops Kafka | A record two hours ahead, sent to a topic that the publisher made | Stamp records by the brokers' clock |
| `DeflateCodec` never frees its deflater, and a stream made one for each block | Progress blocks in a loop, with a heap of 1 GiB: 3,931 MiB resident | Close a deflater of our own: 781 MiB. The other users of that codec make one for a whole connection or file |

| way to a time that brokers take | why not |
| --- | --- |
| Make topics with `LogAppendTime` | It does nothing for an operator's topics, or for those that 1.0.0 made |
| Alter the topics | They are the operator's, and it needs another permission |
| Send no time, or 0 | `ProducerRecord` refuses none, an operator may bound the past too, and consumers use the time |

Chosen: the coordinator tells when the open transaction began, and even a record that is refused opens one. So the first
record is tried with the node's clock, and all later ones count on from the brokers'.

The cut-off broker needs several processes and chance, so `TakeOverTest` uses a relay that turns every end offset to 0. The
leak has no test, since only resident memory shows it; `AvroContainerTest` holds the bytes to those of Avro's codec.

### Read, and left

- Mime4J was given 150,000 bodies full of near-boundaries, split anywhere and a third of them cut short. No part came out
  wrong, and no cut body gave any parts.
- `SegmentedRaftLog.close` waits for the evicting thread while it holds the lock that this thread may want. The watchdog
  would stop that node after a minute. It was not provoked.
- A candidate answers no call that makes it a follower until its own round has ended, which a silent peer can draw out.

## A third reading, of what those remedies and the four brokers changed

| library | read as | parts |
| --- | --- | --- |
| Kafka 4.4.0 | decompiled | `ClassicKafkaConsumer`'s `poll` and `position`, `FetchCollector`, `CompletedFetch`, `KafkaAdminClient.describeCluster`, and the broker's check of times in `LogValidator` |
| Ratis 3.3.0 | source | appending and `setConfigurationAsync` in `RaftServerImpl`, `TransferLeadership`, the checks of leadership and staging in `LeaderStateImpl`, and counting votes |
| fastavro 1.12.1 | its Python source, not the compiled twin | the readers of blocks and records |

It found only the Python errors above. What held:

- A consumer's position never passes a record that it has not handed out, and does pass markers and aborted batches. So
  reading the positions to an offset is sound.
- Ratis answers a probe with the end of the follower's whole log. The replicator takes its match from what it sent and not
  from that, so giving a repeated call as a probe claims nothing false.
- The silence that now starts at zero is not what confirms a read, and a newcomer must still match to count as caught up.

Left: whether a topic without a position is empty is still asked of its brokers, and a cut-off one could say so wrongly. That
needs the position to be lost as well. The embedded brokers' syncing was not read.

## A fourth reading: the sky's standards, and Kafka's brokers

By a model that wrote none of the code.

| subject | read | run against |
| --- | --- | --- |
| HEALPix | nothing; the paper was not opened | healpy 1.19.0, cdshealpix 0.8.1 |
| MOC | The encodings, keywords and JSON appendix in the IVOA's source of 2.0; how early mocpy wrote MOCs of time. Version 1.1 only as 2.0 tells of it | files from mocpy 0.20.0 and astropy 8.0.1, sent to three real nodes |
| Cone search | The Recommendation 1.03; how pyvo 1.9.1 finds a status. Not VOTable's text | pyvo, astropy's validator, and STILTS 3.4.7's `votlint` and `cone` |
| Kafka | `LocalLog.flush`, the end of `UnifiedLog`'s append and `TopicConfig`, none known to be of 4.4.0. Not the coordinator | a real 4.4.0 broker with changed settings |

| fault | reproduction | remedy |
| --- | --- | --- |
| pyvo's cone search ignores `OVERFLOW`, so a `MAXREC` over our own limit gave a cut table that looked whole | `maxrec=1000000` gave 100,000 of 155,000 objects, and no warning | A table is cut at `MAXREC` or not at all; else it is an error |
| A topic that we made took the brokers' default for compaction, and its key is the object | Of 20 alerts of one object, a consumer got 3 | Make it with `cleanup.policy=delete` |
| Brokers whose `transaction.max.timeout.ms` is under two minutes left the status at `waiting`, which says that no operator is needed | A limit of a minute | `halted`, with the cure |
| A FITS MOC of time from before 2.0 has no `MOCDIM`, and was read as sky | A 200, and no alerts | Its `TIMESYS` of `JD` is refused |
| MOC 2.0's JSON form `{"s": ...}` was refused | | It is read, and `"t"` is refused as time |
| `TZERO1` and `TSCAL1` were ignored, and astropy writes mocpy's unsigned cells with the first | A refusal that quoted a number which the user never wrote | The refusal says why |

What held:

- Two million positions, half of them at poles, seams and the caps' edges, got healpy's cells at order 29 and at one other each,
  but for 18. Those lie at the last double below RA 360 on a cap's edge, where healpy's cell does not exist or is 56 degrees away.
  No position was over 0.42 mas from its own cell's centre, and centres were within 2e-15 rad of healpy's. cdshealpix agreed on
  the million random ones, and differed on 25,382 of the others.
- A cell reaches 1.069 radians over 2^order at most, under the cover's 1.1. All 108 cones gave the objects that brute force does.
- mocpy's four forms, for four depths, no sky and the whole sky, passed the alerts that mocpy finds inside. So did NUNIQ columns
  of 16, 32 and 64 bits. Its RANGE columns are all of 64.
- Results, empty and cut tables, errors and light curves gave `votlint` nothing to say. `SR=0` is an empty table.
- Brokers that forgot the producer or the transactional id, as after an idle day or week, got each alert once, and the old publisher
  stayed fenced. So they did past the 32,767 epochs of a producer id, also with a take-over inside the last epoch's open transaction.
- With `flush.messages=1` an append syncs before it returns, and syncs the folder of a new segment. A record of 60 MiB passed, and one
  of 65 MiB or one larger than a segment halted with its reason.

Left: mocpy's ASCII and JSON do not mark a MOC of time or frequency, so a coarse one cannot be told from sky. Unclean elections
are left to the brokers' operator, and only documented.
