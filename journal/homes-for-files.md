# Homes for a backlog's files

## The problem

Every voter received and synced every row, and the voters cut all slices. On twelve machines they stored 3.5 times what the others did, and the busiest node did 1.3 times the mean work.
By [an earlier estimate](what-grows-with-nodes.md#what-saturates-next) five voters on links of 1 Gbit/s bound any cluster at 4 million rows a second.

Whatever replaced them had to keep this promise: nothing is lost unless most voters, or all replicas of a shard, are damaged at once.

## The options

| option | why not |
| --- | --- |
| Any three nodes in turn, of which two must sync | Two dead disks would lose an exposure, where today it takes three |
| Any three nodes, all of which must sync | Those three need not be a shard's replicas, so it adds ways to lose data. The groups would need their own placement, zones and moves |
| Each row goes to the replicas of its own shard, and there are no files | The shard follows from the object, which is not known until the exposure is matched, after the acknowledgment. Every upload would wait for every node |
| Files stay with the voters, and only the cutting is shared | It leaves each voter 25 bytes a row, and every other node must fetch them to match and to cut |
| **All replicas of one shard** | Chosen. Losing them all is already outside the promise, they lie in all zones, and the map already replaces them |

The price of "all" is that any one slow node holds up a quarter of the files on twelve. So the voters stay as the way out: a replica gets 0.2 s longer than the first to answer, and then the file goes to them.
A lone exposure goes to the voters too. The leader matches it while it is being saved, and each voter cuts it as its decision comes, which a home would put off by two round trips.

That made "backlog" a matter of rows a second, and not of exposures that wait. Between far sites three or more always wait, at any pace.

The node whose turn it is follows from the exposure's id. We had first meant the log to name it. But replicas do not read the log, and a wrong guess only moves 25 bytes a row once more, since files are named by their hashes.

## The model

We added homes to the model of [exposure files](exposure-files.md). Either file of an exposure may be logged at the shard or at the voters, and the replicas and the voters are different nodes.

| world | states | verdict |
| --- | --- | --- |
| four nodes, with progress | 229,020 | safe |
| five nodes, two of three replicas damaged at once | 3,226,883 | safe |
| four nodes and the shard moves, with progress | 598,504 | safe |
| the same, two replicas damaged | 1,260,731 | safe |
| five nodes, the shard moves, two replicas damaged | not finished in six core-minutes | none |
| most replicas will do to log a file | 1,655 | a loss |
| a replica that rejoins owes nothing | 20,854 | a loss |
| a drop needs no receipts for files; or only most | 35,786; 35,378 | a loss |

The simulation now has clusters of six to eight founders whose every burst gets homes. Its audit holds the disks against the rule at each entry.
On the last code, 400 such seeds passed, as did 400 with bursts on the usual clusters, 100 over three sites, and 799 of 800 plain ones.

Seed 10641 fails the audit of the tiles, and has no home. Disks were short, and the leader had given up node 0, whose absence had grown with jumps of the clocks. So it raised the watermark without the newcomer that was to replace that node.
Two of the three earlier replicas had synced it, and the third was damaged. The audit counted node 0 as present, since it had run for a second while the leader of the time was paused. [A second reading](second-reading-of-tests.md#seed-10641) found the audit wrong there, and it is mended.

## What it gains

In the simulation of twelve nodes, each keeps a quarter of a backlog's rows, within a half either way, and each file is on three disks where it was on five.

Twelve real nodes on a machine far too busy for them took only 0.3 million rows a second, which is at the edge of a backlog. The busiest did 1.48 times the mean work to publish, and 1.18 to deliver.
Files were then under 3% of any node's time. What a voter did beyond the others was the log, and what the leader did was the log and its control thread:

| core-ns a row, to publish | the leader | another voter | any other node |
| --- | --- | --- | --- |
| the log's threads | 345 | 95 | 0 |
| calls between nodes | 450 | 300 | 185 |
| the control thread | 350 | 155 | 120 |
| writing files | 22 | 48 | 23 |
| all | 2,575 | 2,000 | 1,475 |

So we had overrated the files. These costs go by the second and by the exposure, and not by the row. Every node made a quorum read five times a second for the register's waits, and another for the coming fields, and each costs a round of the log's heartbeats.
Any voter now answers those from what it has committed. In a long backlog a node also reports five times a second and not 25, which makes fewer entries that publish. Neither was timed by itself.

The same profile on three nodes answers where else a row's cost could fall on this path. Of a delivered row, parsing is 0.8%, writing files 0.6, decoding and cutting 1.2, appending 0.5 and hashing 0.2. None was worth changing.

## What is left

- Homes were not timed against the voters on a quiet machine, nor run on separate ones.
- A lost decision is worked out again only by a node that has the log. If all three copies of one at home are lost and none of those nodes votes, `go-on` passes it if the tiles have it, and otherwise cuts there.
- A mirror's feed reads through a voter, which then fetches each file of a backlog.
- An exposure of over 450,000 rows still goes to the voters, since one node would hold all its slices.
- The mirror keeps [its own store of files](mirrors.md), named by content and not by bytes, and with no receipts. Homes share nothing more with it than the voters did, so the two stores stay. So do the two ways to copy a shard: pages mend a damaged run and change the number of shards, which runs cannot.
