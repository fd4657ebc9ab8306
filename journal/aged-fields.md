# Cold fields of year ten

## The problem

A real night never has its field in memory. Release 4.1 took 3.4 s for an ordinary field of 1,000 visits, on three disks of 250 MB/s, and a tenth of a crowded field was read two and a half times over.
`bench year-ten` hid much of that, since its past has no junk. `bench aged` has 1,000 visits, a fifth of each junk, and merges after every 50. Its mean history is 403, and its alerts are 530 MB.

Times are of three nodes and a subscriber on eight cores of a machine whose other cores were overloaded, two or three exposures each. Bytes and reads are the kernel's counts. [Later figures](cold-pipeline.md) are from quiet cores.

| `bench aged --cold --cgroup DIR`, each on top of those above | wait, s | MB read | reads | KB an alert |
| --- | --- | --- | --- | --- |
| runs of format 2 | 2.32, 2.46 | 1,087 | 13,700 | 27.2 |
| format 3, with the new merge policy | not timed alike | 814, 850 | 12,400 | 21 |
| **advice in pages of 4 KiB, over gaps of 24 KiB** | 1.66, 1.69 | 675 | 16,700 | 16.9 |
| a trial: heads in pages of 2,048, two at once, and sheets of 6,000 | 1.34, 1.44 | 670 | 16,800 | 16.8 |

The first store, once migrated, was one level and read 608 MB in 11,100 reads. So the lazier merges cost about a tenth more bytes and half more reads.
With the spool and the new matching under it, the third row gave 1.97 and 2.37 s, and the fourth 1.39 and 1.95, while the machine's load was twice as high.

**The aim of 1.2 s is missed, and that of 18 KB is met.** The disks finish at about 0.95 s. But an owner's pages of heads all end together, so nothing is sent before then, and sending takes 0.6 s.
The trial shows what overlapping them gains. It is not kept, since its cost for short histories was not measured.

The migrated store's alerts passed the verifier, as did those of a tenth of a crowded field.

## A whole crowded field

It has 400 million detections, and takes 12 GB. `load bench crowded-aged` made it in 96 core-minutes, with 64 shards and a load's merges. The verifier is too slow for it, so **these alerts were not verified**.
Each is one exposure, on twelve cores for everything. To fit the disk, a shard's two later replicas shared their files. The first build of the table of objects and of past heads was turned off.

| | decided, s | wait, s | MB read | KB an alert |
| --- | --- | --- | --- | --- |
| unannounced | 9.2 | 30.0 | 7,290 | 18.2 |
| announced 20 s ahead | 5.7 | 17.7 | 820 after the upload | |

**Both aims, of 12 and 3 s, are missed by far, and the disks are not the cause.** They gave a sixth of their speed during matching, and half of it afterwards. Even announced, 5.3 GB took 11 s to reach the one subscriber.
Matching gets some 20 million nearby objects in pieces, and each piece took as many from every level as from the densest. Stopping the later levels where the first one ends cut those reads from 734 to 330 core-ms on eight shards. With that, the exposure was decided at 5.3 s.
What is left for matching is to choose each detection's eight candidates in the store, and not to send a whole cell's objects.

We then had each node read the field ahead once an exposure had waited a second for its decision. The disks ran at full speed and were done by 13 s, but the wait was still 27 s, for a sixth more bytes, so that is not kept.
It showed another cause: the subscriber's node went on reading 25 to 45 MB a second to the end. To learn whether its own replica was cached, it searched that replica's index, cold and on one thread.
It now first asks the kernel about one leaf. With both fixes, on ten shared cores, the exposure was decided at 3.9 s and **waited 21.3 s, for 6,755 MB, which is 16.9 KB an alert**.
The disks were done at 14 s, so sending is now the limit. The ordinary and the announced field were not timed again.

With a node killed at the acknowledgment, the build that read ahead waited 29.8 s. That was one exposure, so it does not show that two nodes keep up with one every 30 s.

## Junk apart

Of a field's 8 million objects, nine in ten were seen once. A leaf packed each field at the width of its widest entry, so one star made every entry 20 bytes. And junk's blocks lay between the curves, where reading through gaps took them along.

| option | verdict |
| --- | --- |
| A second tree in each run for junk | Not built. Every cursor, merge and check would walk two |
| Reading only the leaves near detections | No gain by arithmetic: 40,000 pages are more than the whole index, at either density |
| **One tree, whose leaves have three groups: single, short and long** | Built. A run of format 2 is the case of one group, so one reader serves both |

A single's row and block follow from its place in its group. Keys are stored as steps, and a piece that is its object's last in the run stores only its last exposure.
Matching now asks for 74 MB and reads 88. Format 2 read 166 MB on a like field. That is all that recipe 4 needs: counts, sums and last exposures.
The bench numbers its exposures in a row. A survey's millions of ids would add about 1.5 bytes to each entry.

The writer used to hold blocks back only for extras. Now it always does, which removed its two modes. A merge that pauses writes out what it holds, or 256 waiting merges would keep 2 MiB each.

## How much to read around a curve

The curves that are hit are 360 MB. We replayed one exposure's reads against models of the page cache.

| page; gap, KiB | 16; 64 | 4; 64 | 4; 32 | 4; 16 | 4; 8 | 4; 0 |
| --- | --- | --- | --- | --- | --- | --- |
| MB | 636 | 617 | 547 | 460 | 413 | 401 |
| reads | 5,500 | 6,800 | 9,200 | 13,900 | 20,100 | 41,900 |

At 6,000 reads a second a disk, gaps of 32 and 16 KiB take equally long, so we took 24.

## Hedging

A full disk's reads wait over 10 ms, and a cold call takes over 2 s. Both looked like a sick node, so the other replicas were asked, and then asked first.

| sign of progress | verdict |
| --- | --- |
| Each call reports its own | Not built. It needs a message for every kind of call, and a call that queues behind others makes none |
| The bytes that reads return | It counts the page cache too, so cached traffic would hide a slow disk |
| Each disk against its peers' | The best sign, but only a busy peer has a speed to compare |
| **The kernel's count of the process's reads, against 60 MB/s** | Built. A read is still hedged once it is 15 s overdue |

Disks that all give under 60 MB/s still hedge each other. The gain was not timed by itself, but the crowded field was read only once, where 4.1 read a tenth of it two and a half times.

## Pointings

Each replica read the whole field, and the leader its whole index besides. Now a shard is read by its first live replica alone. The price is that two thirds of an announced field's alerts cross the network, also in a young survey, where every node had time to read it all. That was not timed.

## Merges

[The old policy](merging-by-day.md) merged a level once the newer ones were a third of its size. A level of 1, 3, 10, 50, 200 and 1,000 visits takes 48, 43, 38, 33, 31 and 30 bytes a detection.
With those sizes, a model of 3,650 uneven nights gave this, the flush included:

| a level's size to the newer ones'; fewest levels | bytes written | levels that hold a field, in year ten | the busiest day, in nights rewritten |
| --- | --- | --- | --- |
| 3; 2, as before | 464 | 3.5 | 3,391 |
| 0.5; 8 | 254 | 6.7 | 115 |
| **0.5; 10** | 245 | 7.0 | 114 |
| 0.4; 12 | 231 | 8.0 | 120 |

The last column falls only because each shard has a ratio of its own, within a quarter of that one. With one ratio for all, every policy had a day of over 1,500 nights. We had expected the ratio alone to reach 250, but even 0.25 rewrote a detection 5.4 times.
A night's merges kept away from large levels by a ratio lower than the day's. That no longer holds, so they now take only the night's own levels.

## What gained nothing, or was not tried

- Adding up a search's objects by merging sorted stretches, in place of a hash table, took 132 ms for 161 on a tenth of a crowded field. On young fields it was no quicker, and made 1.8 times the garbage.
- The bench first restarted the nodes and warmed them with four exposures. The compiler then took a third of the timed processor time, and with 19 it still takes a quarter.
- Stored running states were not built. Narrow filters alone were not timed, but must still wait for all the histories.
- Every replica still packs its own runs.
