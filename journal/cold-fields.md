# Who reads a cold field

## The problem

A node preferred its own replicas. With three nodes and three replicas, the one with the subscriber read the whole cold field,
3.9 GB in 17 s on an ordinary disk, while two disks idled. With subscribers on every node, each disk read all of it.

## Options

| option | cold | warm |
| --- | --- | --- |
| always local | one disk, and the field in every cache | no network |
| always a shard's first replica | all disks, and the field read once | two thirds of every stream crosses the network: 590 MB for a crowded exposure |
| **local if it is cached, or else the first replica** | all disks, after one local look at the index | no network, and one `mincore` call for each shard of a window |

The third is built. The kernel is asked about one block, the middle one in the run that has most of the wanted bytes. A wrong
guess costs only time. A refusal warms nothing, so a field that is never announced or merged goes on being read remotely.

A pointing has each node read the shards whose first replica it is, and then the others. A crowded field is about 2 GB packed,
so in 20 s every node has all of it, and nothing crosses the network. In year ten each has its third, and the same test sends
reads to the node that has them. The pointing needs no say in routing, so a wrong one cannot mislead it.

The figures above are arithmetic.

## On separate disks

Three machines had disks of 250 MiB/s and 6,000 operations, and the whole crowded field, 3.65 GB, at a8ecaf1.

| reads | wait |
| --- | --- |
| spread, not announced | 4.7, 4.9 s, with all three disks saturated. A plain read of a third takes 3.8 s |
| local | Not timed in this build. A plain read of the whole field from one disk takes 11.5 s, which is its floor, and the release took 17 s |
| spread, with the subscriber's node on a slow link | 12.7 to 13.0 s, against 11.0 warm |
| announced 20 s ahead, on other machines | 2.9, 3.1 s, against 2.9 warm and 7.3 not announced |

Spreading wins as long as the links between nodes are faster than a disk. The 7.3 s were bound by a link of 42 MB/s.

## A backlog's next fields

An exposure that waits says where it is, so in a backlog each node treats the next three as pointings, for its own share alone. A field that one of the last three covers is skipped, so a backlog
of one warm field walks it once. **Its gain on ordinary disks has not been measured.** It can only fill the time in which a disk would wait for deciding or for a stream, since the same bytes are read either way. With no
subscriber the histories are read for nothing.
