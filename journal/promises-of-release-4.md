# Checking the promises of release 4

Release 4 rebuilt how alerts are made and sent, and added receipts, seals, columns, withdrawals, queries, sites and promotion. [Earlier fault runs](fault-tests.md) did not have all of these together.
This check was made from outside, by a reader who wrote none of the product, with throw-away Python that does not use [the verifier](verifier.md).

**At `e19ba800`, every promise that was judged held through 200 faults.** A further run of 20 faults found one wrong status, a 200 for a 201.

## The promises

The survey's requirements, the contract and the manual give 269 statements that could be shown false from outside. Of those, 40 are new and 22 are restated; the others are release 3's, read against today's manual.
The record judges 87 in full and 41 in part. Another 14 are only sampled without faults, by a script of 82 checks. The other 127 are [not judged](#what-is-not-judged).

| promise | judged by |
| --- | --- |
| Acknowledged is saved, and refused is not | Each saved exposure has one content, which some request that was not refused had sent |
| An upload's status is true | One 201 at most; no 425 or 429 for what was acknowledged. Each 409 needs a cause in the record: other content that was sent before, columns that lag, or a lost order |
| One alert a detection, with its whole history | The detection and the history's Avro bytes are worked out from the rows that were sent |
| The summary, `score` and the last limit follow the manual | The formulas, written anew, for every alert |
| One object, at tile edges too | The stars of 19 of the 20 fields lie on tiles' edges and corners |
| Every delivery has the same bytes, with no gap or repeat | The id and a checksum of every alert of every subscriber |
| Filters and `matches` select exactly; parts are disjoint and whole | Each filter also has its meaning in NumPy |
| No alert follows its progress mark, and a cut never looks like an end | Each subscriber's record |
| Within a minute | The 99th percentile at the nodes' live subscribers, leaving out rounds of several faults and the promotion |
| Look-ups are never stale; queries, TAP and coverage are exact, and pages are as of one exposure | Eleven kinds of look-up, worked out as of the exposure that each names |
| Receipts | One for each exposure, equal to a second cluster's. A wrong past is a 409. The watcher sends and logs them |
| Seals, and the chips' deadline | Files and seals come in any order, and some stand half written. None goes before it is whole |
| Columns and withdrawals | When each took effect and showed, and their marks in alerts, look-ups, schemas and exports |
| Mirrors, Kafka and the Python client lose nothing | Two mirrors, two topics that the cluster and a mirror share, and a position file, with all their processes killed at times |
| An incremental backup is whole | Backups go into one folder throughout, and some are killed. The last is exported, and restored with other shards |
| A lost site loses nothing | The survey must publish without it |
| A promotion keeps every byte | The promoted mirror lacks exposures that subscribers have read, a column and a withdrawal. All are sent again, and every client goes on |

## The method

Two clusters run side by side. One has six nodes in three sites, with round trips of 30, 150 and 150 ms, and three rival uploaders. The other has three nodes and one that only streams, gains and loses a fifth, and is fed by the watcher after its first 1,500 exposures.
Nodes have 512 MiB, and flush every 5 s. Near its end each cluster is destroyed, and its promoted mirror grows to three nodes and meets more faults.

A thousand small exposures first make histories long. Then four in five go to that field, with twins, crowds and unmeasured fluxes, and one in 400 has 20,000 detections.
Each cluster has 312 standing subscribers, of which 300 filter, in Avro with each codec, JSON and Arrow. They leave in the middle of blocks, and some stall. Others replay ranges with new filters.

The same bytes from two nodes prove little if both have one bug. So a lone node of an earlier commit, `d5462b74`, with other tiles and no faults, gets what the cluster acknowledged.
Its alerts are held against the formulas, and every subscriber's against its.

## The faults

Up to three overlap, and 53 were aimed at the node that had led as the round began.

| kind | three sites | one site |
| --- | --- | --- |
| A site destroyed; cut off; without power | 3; 3; 2 | |
| All nodes without power; all destroyed, with a promotion | 1; 1 | 1; 1 |
| A node killed, stopped, rebooted, or killed at a sync, rename or unlink | 15 | 25 |
| Paused | 4 | 8 |
| Its disk emptied, rolled back, or with flipped bits | 11 | 21 |
| Its disk full, failing, slow or hung | 14 | 25 |
| Its links cut in seven ways, or narrowed | 27 | 38 |
| in all | 81 | 119 |

Not counted are 7 changes of membership, 39 kills and pauses of mirrors, 7 kills of the brokers, 13 of the watcher and 53 of consumers.

| | three sites | one site |
| --- | --- | --- |
| exposures; alerts | 3,884; 324,648 | 3,035; 235,131 |
| exposures a second: the best 10 s; the mean, with outages | 8.4; 3.6 | 9.9; 2.4 |
| alerts with histories of 1,000 or more; the longest | 5,474; 1,928 | 3,845; 1,698 |
| columns; withdrawals | 6; 70 | 8; 94 |
| delivered alerts compared; look-ups judged | 6.3 million; 1,976 | 4.3 million; 2,607 |
| waits, with outages: median; 99th percentile; worst | 1.7; 21; 42 s | 1.0; 16; 34 s |

## What was found

- **A first upload can be a 200.** In the further run, at up to 18 exposures a second, the leader was killed under an exposure's only upload, which was answered as a repeat.
  [The likely cause](bugs/only-upload-gets-200.md), which the simulation reproduces, is that the node asked the next leader, which found it saved. Its receipt and alerts were right. The check was not loosened.
- [A mirror denied a column that it had not heard of](bugs/mirror-denies-a-new-column.md). That is mended.
- The guides to promotion and restore lacked the step of giving lost declarations and withdrawals again, without which every resend that names one is a 409. They have it now.
- The page of promises did not name those two among what loses exposures, and said that no decision reads the time of day, though the check of a position does. It is corrected.

## Planted faults

The checker catches each of 65 faults that are planted in the record, with the finding that is named for it. Five more were planted together in a copy of the product, which then met 16 faults.

| planted in the product | caught as |
| --- | --- |
| A hot history flips a bit in one entry of 211 | other bytes in 227 streams of whole alerts, and in Kafka |
| An object's running state ignores withdrawals | other bytes in 38 streams of light alerts |
| The index of filters drops the keys of one check in 16 | other alerts in 22 streams |
| A repeat's `previousReceipt` is not checked | 53 wrong pasts accepted |
| A new Kafka publisher skips its first alert | alerts missing from both topics. The product also saw the gap, and halted |

## After the last fix

The run was repeated at e71b970b with seed 41: 202 faults, 6,941 exposures, two promotions and 10.7 million compared alerts. All 61 faults that were planted in its record were caught.
**It did not pass.** Three exposures' only uploads were answered with 200, each while the leader was being killed or its disk failed. That is the open bug [only-upload-gets-200](bugs/only-upload-gets-200.md).
A fourth report, of a 409 without a cause, follows from it: a rival's other content was rightly refused, but the check knew of no request that could have saved the first. The check was not loosened. Every other judged promise held.

## What failed in the check itself

- It needs 14 cores to itself, for 19 minutes. With three to six, a cluster did not heal within two minutes, and in another trial a whole JSON stream fell three minutes behind and replays did not end in time, though no byte was wrong.
  The load was then reduced: long histories are made before the subscribers come, and the telescope slows to one exposure a second while healing takes over 5 s. So this check says nothing of recovery under overload.
- Without the second compiler, TLS between nodes has no intrinsics. All nodes but one now use that compiler for the ciphers alone.
- In the run of 200 faults, two writers wrote each of the watcher's entries, which hid the planted "sent early". That run also took its mark for going on without a site from a count that could lag. Both were mended, and tried in short runs.

## What is not judged

- **Size and speed.** The run has hundreds of alerts a second, not 100,000. Few exposures are large enough to be matched at the owners, no history passes 16,384, and no cluster has over six nodes.
- **`outburst`, `matchConfidence`, and association in crowds** must only equal the earlier commit's.
- **Real power cuts and clocks.** No unsynced write is dropped, and all nodes share a clock. A fault of the disk counts even if no call met it.
- **`go-on`, upgrades, rekeying, rewinds, relays, damaged mirrors, and brokers that lose data.**
- **Times out of order, ranges of time, other formats of tables, markers, HATS, HTTPS, floods, metrics, alarms and the web page.** [The project's own tests](../docs/internals/promise-tests.md) are their only guard.
