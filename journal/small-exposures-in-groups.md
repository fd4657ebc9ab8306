# Small exposures are saved in groups

## The problem

Three nodes of two cores took about 70 exposures of 1,000 rows a second, and the aim is 300. That leaves 20 core-ms for each, of which the rows themselves need a third.

We sampled the nodes' threads, with the kernel's time, while 1,500 such exposures were published with 32 in flight. The machine was shared and busy, so a core-ms here is worth less than on a quiet one.

| threads | core-ms an exposure, before | with groups alone |
| --- | --- | --- |
| heads | 18.3 | 20.0 |
| matching on the leader, and appending | 8.2 | 9.5 |
| compiling and collecting | 9.0 | 11.6 |
| **the control threads** | 4.1 | 3.3 |
| **calls between nodes** | 3.1 | 2.8 |
| **writing files** | 2.1 | under 0.8 |
| **the log's threads** | 1.9 | 1.1 |

The first three rows did not change, and show that the second run was a seventh slower throughout. So groups took a little over a third off the four rows in bold, and by themselves they did not raise the rate at all.
We had expected the files to be the wall. They were a twenty-fifth of the cost. Heads and matching were mended at the same time, by [other](one-matcher-for-a-batch.md) changes.

With those changes too, the same load cost 35 core-ms an exposure to publish, where it had cost 55, and 55 to deliver, where it had cost 74. Seven to nine of those were the compilers, on nodes a minute old.
These are single runs on a machine with five times more work than cores, which give no rate. **So the aim of 20 is not shown.**

## The options

| option | for | against |
| --- | --- | --- |
| Rows of up to 128 KiB in the log's entry | One sync and one round trip, and almost no new code | Snapshots would hold 100 MB of slack, or compaction would wait for the watermark. A start reads and rewrites the whole log, and a slow voter must take every old row before its vote counts, which is what [exposure files](exposure-files.md) ended |
| Each node packs the files that wait for its disk into one | No change to the protocol | It keeps all four calls and the entry, and a name can then lie in two packs, of which one has rotted |
| The node that takes the uploads gathers them | The leader carries no rows | Senders deal their uploads to all nodes, so consecutive ones seldom meet |
| **The leader gathers them** | One call for each exposure, and one file and one entry for a group | The leader sends each small row two to four times |

Only the last was built. A save sets out at once if none is under way, so a lone exposure waits for nothing, and it no longer asks for clearance first. Others wait for the one under way, but for 25 ms at most, or far voters would add a round trip to each.
A group has 16 exposures at most, since 16 with 128 columns and the longest receipts still fit in an entry. The file is just their own files one after another, and the entry is their own commands, so admission did not change.

Uploads whose leader is in another site keep their own files. Those can cross while a lost leader is being replaced.

## What went wrong on the way

- **A resend cannot make a lost group again.** At first each exposure kept the name that its own file would have, and readers turned to that. A test then had `go-on` give up exposures that had just been sent again, since the ledger knew nothing of the stand-in. A resend now logs its file (`Refile`).
- **The simulation found an only upload answered as a repeat,** at seeds 119 and 520. The network had doubled the request. One copy saved the exposure, and the other was told to send a file, under a new request id. All tries of an upload now share one id.
- **A leader whose link carried no files held every small upload for 10 s,** where uploads had passed it before. `GivingWayTest` showed that, after the change was already in. A file that fails or takes a second now sends uploads their own way for 10 s.
- A cut can split a group, if it is for a lost decision. The file is then set aside, and not deleted, though the ledger still names it.

Scripts that take an exposure's id from the second field of a file's name must skip `rows-of-group-…`.

## The sender

`ingest` already keeps 64 uploads or 32 MiB on their way. The benchmark kept six, which bounds any cluster at six exposures for each save's wait, and allows no group of more than five. It now does as `ingest` does.
