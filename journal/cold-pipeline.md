# Keeping the disks busy on a cold field

## The problem

[The last figures](aged-fields.md) for cold fields of year ten came from an overloaded machine, and missed every aim for a wait. They did not show whether the disks were busy, or what waited for what.

## How it was timed

`load bench aged` and `crowded-aged` made the stores: 256 shards, 1,000 visits, and a flush with the day's merges after every ten. That left six and seven levels, so an ordinary exposure reads 780 MB, where the earlier store's read 675.
Three nodes and one whole stream shared 8 quiet cores for the ordinary field, and 12 for the crowded. The kernel held each node to 250 MB/s, with no limit on the number of reads. It lets a disk that has rested run ahead for a tenth of a second.

`bench` restarts the nodes before each exposure, and the compiler then took 5 of 16 core-seconds. So a throw-away driver kept them running, and emptied the page cache and all their own caches before each visit. It also made no running states, as in a night whose first fields have filled that share.
The figures leave out the visits before the compiler was done: one crowded, or about five ordinary. **Without the nodes' own warm-up, a first visit took 12.2 to 12.9 s and 2.9 to 3.4 s.** Every build gave the same checksum for the same exposure.

## Where the time goes

The limit is the bytes that were read, at 750 MB/s. Times are from the acknowledgment, and shares are of the time until 90% of the alerts had come.

| | ordinary, nine times | crowded, three times | crowded and announced 20 s ahead, twice |
| --- | --- | --- | --- |
| wait before | 1.41 to 1.51 s, median 1.46 | 13.6, 14.1 s | not timed on quiet cores |
| **wait**; aim | **1.27 to 1.52 s, median 1.34**; 1.2 | **10.9 to 11.1 s**; 12 | **6.4, 6.5 s**; 3 |
| limit | 1.03 s for 775 MB | 9.5 s for 7.1 GB | 5.0 s for 60 core-seconds on 12 cores |
| decided; first alert | 0.17; 0.8 s | 2.3; 3.5 s | 1.8; 2.4 s |
| 50%; 90% of the alerts | 1.1; 1.3 s | 7.8; 10.7 s | 4.9; 6.2 s |
| the disks are done | 1.0 s | 10.2 to 10.9 s | before the upload, but for 190 MB |
| disks busy; cores busy | 78%; 66% | 88%; 55% | 4%; 78% |
| the disks wait for | the rule and the log, under 0.1 s | matching, which keeps the cores busy, 1.0 s | |
| why the last were last | A sheet is sent once all its pages are made, and there are two. The second takes 0.3 s | The same. One disk has 4% less to read | One stream gets 1.7 GB/s |

Before the changes, the crowded field's disks were just as busy, but under half of its alerts had been sent when they were done. So most of the earlier 21 s was the overloaded machine.
The "before" is the build of the day's start, in seven and two visits, run after the other and not in turn with it. The later build also has the larger sheets, the wider window of a stream and the new spool, without which the announced field took 8.3 to 9.2 s.
Both ran with the compiler's trap limits at 0. The figures below are of the builds between, and the disk was busier then.

The ordinary field's alerts passed `bench`'s verifier. For the crowded field, we gave the verifier the past's object ids from the store's visits, and it added up all else from the detections that were sent.
It then decided one exposure itself, and **all 400,000 alerts passed**, with their histories, summaries and limits. The association of the past 1,000 visits was not verified.

## What each change gained

| change | measured |
| --- | --- |
| A cold field has eight pages or more. Its two had ended together, so nothing was sent until the disks were done | ordinary: 1.84 to 1.85 s before, and 1.54 to 1.78 s after, in turn on the same nodes |
| All levels of a window are asked of the disk at once | ordinary: 1.66 to 1.87 s, and 1.52 to 1.94 s. That is within the noise of a disk that others used |
| Cold heads take only half of the pool, since histories waited for threads that waited for the disk | ordinary: 1.52 to 1.94 s, and 1.38 to 1.58 s |
| Replicas thin a dense field to each detection's candidates, in pieces of 28,000 objects | **worse**: the decision took 3.2 to 3.5 s, for 2.7 to 3.0 |
| Those pieces are bounded by area, and the matcher does not thin them again | 2.2 to 2.4 s. A piece that was bounded by count had read the oldest level twice as far as it was kept |
| Asking whether the own replica is cached reads nothing. It had read one directory, behind the field's reads, for each shard of each chunk | crowded: the first alert to the last in 8.4 s, for 9.3 to 9.9. Sending had run at 60% of the disks' pace |
| The later replicas share a dead node's shards, and make those heads in their own pages | 26.8 to 27.2 s before, and 17.3 s after. One survivor had read 5.3 GB and the other 2.8, and the first alert had come after 18 s |

The fifth and sixth rows were timed in one run, and differ in the phase that they shorten.

Smaller sheets gain little more. With 32,768 rows, 10,000 and 5,000, the ordinary field waited 1.37 to 1.44 s, 1.24 to 1.47 s and 1.22 to 1.60 s, four times each. Each sheet costs every filter an order, so they stay large.
Twice as many parcels in a stream gained nothing. The price of the small pages is that a scan of past nights opens four times as many, which was not timed.

## A node dead

Thirteen crowded exposures came 30 s apart, to two nodes on 8 cores, while two clients asked queries without pause. Twenty were not run. None was still being sent when the next was due, and the limit was about 16 s.
The first waited 21.5 s, eleven others 17.1 to 19.7 s, and **one 25.7 s**. Its first alert came after 18 s, as if some shards had been left for a second set of pages. We did not find why. Our guess is that a flush had held up their appends.

## Queries during a cold night

Five crowded exposures came 25 s apart, to three nodes. None of 479 queries was refused, nor any of 1,322 with a node dead. They added 0.9 GB and 1.4 s to each exposure.

| seconds: median, worst | three nodes | a node dead |
| --- | --- | --- |
| an alert by its id | 0.02, 1.5 | 0.03, **2.4** |
| a cone of an arcminute | 0.04, 0.4 | 0.06, 0.6 |
| a cone of ten, with a condition | 0.05, 1.2 | 0.12, **2.04** |
| a count of the whole sky, or its brightest 100 | 0.1 to 0.2, **10.2** | 0.2 to 0.3, **18.8** |

**A query of the whole sky misses the aim of 2 s if it comes while a crowded field is read,** as one in six did. It must answer as of that exposure, and a row has four fields that need the history. So it waits for the same disks.
Leaving those fields out unless the query names them would spare that. It was not built.
Beside nine ordinary exposures, 5 s apart, all 226 queries were answered, the slowest in 1.98 s.

## Stored running states

The trial is the commit "Try running states on disk, for the heads of cold fields", which the next one removes. An owner wrote a file of states for each shard, and read the wanted ones at the next visit. Sixteen visits, three days apart, filled those files.

| ordinary, cold | walking | stored states |
| --- | --- | --- |
| to three narrow filters alone, five times each in turn | 1.17 to 1.33 s | 0.69, 0.70, 0.92, 1.05, 1.68 s |
| MB read; reads | 770; 30,000 | 355; 21,000 |
| beside one whole stream, in separate runs | 1.31 to 1.58 s | 1.32 to 1.44 s |
| MB read; reads | 780; 31,000 | 830; 50,000 |
| MB written for a visit | 10, with ten years of merges | 90 more, or about 30 if only the changed states were appended |

The run with the whole stream was cut short after nine visits, so its last four are shown.
**The states lose.** They win only while nobody takes the histories, and even then missed 0.6 s. Objects of under 56 detections have none, and are still read. A survey has whole streams, and beside one the disks make two thirds more reads, which a disk of 10,000 a second would feel.
The trial also lacked checksums, a tie to the history, and any way to a stand-in. So **narrow filters alone wait 1.2 s**, which is the disks' limit for the histories.

## What stands in the way

- **Ordinary: the bytes.** The curves that are hit and the index are under 500 MB. Each tile's curves lie in six levels, so reading through gaps adds the rest, and the 20 KB an alert miss the aim of 18. Smaller gaps would look better here, but the field already takes 31,000 reads, which is a second on disks of 10,000.
- **Announced: the cores.** Of an earlier run's 70 core-seconds, matching took about 17, heads 17, histories 11 and sending 16. No function has over a twelfth. Three seconds would need 20 cores that never wait, and a stream over twice as fast.
  Each curve is still found and read twice, and matching still adds up 20 million objects to keep 3.
- **Once in ten announcements, one node read nothing ahead,** and that exposure waited 15.8 s. It was the first after a start. No log says why.
- A scrub takes its 16 MiB a second also while a crowded field is read, which is 6% of a disk.

## Ageing a store

A load reads all nearby objects again for each exposure. A throw-away loader kept them in memory, indexed them every 25 exposures, and wrote one replica, which the others shared as reflinks.
We expected 40 core-minutes in place of 96, and it took 79, with 12 GB of memory. It is not kept.
