# Rows out of the log

## The problem

Rows travelled inside the log, so a slow voter had to take every earlier row before it could acknowledge 50 bytes. The
[brake](brake.md) kept it close by holding uploads back, and [other rules](narrow-links.md) spared its link. With those, a burst of 211
exposures took 789 to 1,230 s behind one slow follower: the whole cluster went at its pace.

## Options

| option | verdict |
| --- | --- |
| Keep the brake, and tune it | No. The slow node sets the pace by design |
| **Files on a majority, and their names and receipts in the log** | Built, by the [eight rules](../docs/internals/exposure-files.md#the-rules) of a model whose every state was searched |
| Send every file to every voter | Not built. A slow voter would again have a queue ahead of the file that it is needed for |
| Cancel the other calls at the majority | Not built. A healthy third voter, a moment late, would fetch every file again |
| No inline entries | Not built. A tiny exposure would wait for two more syncs, and its decision for two more |
| Snapshots of an older state, as before | Dropped. They could hold a saved exposure without its rows. A snapshot is now the whole ledger |
| Hold saves back while the voters change | Not built: it is a brake. Counting the receipts that files were logged with is enough to replace one voter. A larger change may wait for a lull |

Where the code departs from the model, [the manual](../docs/internals/exposure-files.md#why-it-is-safe) gives the argument. The model was not run
again for those departures.

## What it gained

Three nodes on one shared machine, at a load of 105 to 150 on 32 cores. `simulate` sent 60 ordinary exposures at once. The slow
follower was stopped for 0.98 s of every second. There is one run of each, so only the large difference means anything.

| seconds until all are published | with the brake | with files |
| --- | --- | --- |
| all nodes well | 15.2 | 10.7 |
| one slow follower | 59.7 | 12.3 |

That a single upload is no slower is not shown. In four alternating rounds of 15 ordinary exposures at that load, the median time to the
acknowledgment was 145, 181, 92 and 121 ms before, and 144, 155, 211 and 160 ms with files. It needs a quiet machine.

Slow disks, narrow links and separate machines have not been measured with files.

## What it cost

The aim was less code, and that was missed. Receipts, fetching, scrubbing and giving up lost files outweigh the brake.

| lines | before | after |
| --- | --- | --- |
| consensus (`save.log`, `rejoin`, `raft`) | 4,466 | 4,312 |
| `save.files` | 0 | 744 |
| `save.ledger` | 1,351 | 1,758 |
| `save.access` | 1,654 | 1,999 |
| `control` | 836 | 1,225 |
| together | 8,307 | 10,038 |

Eight rules that judged a node slow went: the brake's hold, its window, the lag meter, the longer patience with a slow voter that only
the brake used, overloaded tiles, entry compression, link sparing with its shorter lag for streams, and slow saves. Two came: a voter that is
still busy with older files is asked last, and a leader that lacks rows hands over. So the 26 that were counted before are about 20.
Fourteen time constants went and seven came.

Chunks stay in the log's format, to read format 1 and to found a cluster with a loaded register. Nothing else writes them.

## Planted bugs

`FileAudit` holds the simulated disks against the committed ledger, so a seed fails when the margin is gone, before anything is lost.

| bug | seeds that fail | test that also fails |
| --- | --- | --- |
| A receipt before the sync | 131 of 200 | `ExposureFilesTest` |
| A file is collected while its commit is under way | 93 of 200 | `ExposureFilesTest` |
| A file is deleted once it is published | 149 of 200 | `ExposureFilesTest` |
| The voters change without receipts | 7 of 1,000 | `VoterRemovalTest` |
| A wiped voter is reachable without its files | 0 of 200 | `ExposureFilesTest` |

The seeds miss the last because they wait 12 s of calm before the next wound, and by then the files are back.

## What went wrong

At first `/readyz` followed `reachable`. On a real cluster, one lost file then made every node unready, and a full disk would have too.
Both are shared by all voters and keep no alert from being served, so they now show in `status` alone.

`go-on` is still rough after it cuts off decided exposures. Each node that had heard of them stops once, some only after the next
election, and the command then reports that there is no majority. Nothing reads a file that was set aside, so such an exposure must be sent
again from the telescope's copy.

## A removed node was let go too early

On a busy machine, the test that replaces two nodes found no leader for 30 s. It had removed node 0, stopped it as the command
allows, and killed node 1. The nodes' logs were not kept, so the cause is from reading: `remove-node` looked only at the ledger's
voters, and Raft's follow those later. A change of voters now waits for its files' receipts, so it comes just before the drop, and
Raft could still count node 0. A drop now waits until the log has committed the map's voters. `MembershipTest` holds Raft's change
back, and demands a refusal meanwhile.
