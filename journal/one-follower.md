# One follower for nodes and mirrors

## The problem

A mirror ran a node's tiles and streams, but five classes around them each repeated one of the node's. They drifted. A mirror had few of a node's metrics, no filtered topics,
and its own batching of slices, which missed the fix that serves the exposures before a lost decision. Each new part had to be wired twice.

## What was merged

| the mirror's | now |
| --- | --- |
| `MirrorSlices` | Gone. `SliceService` batches and caches for both, and reads `HeldExposures`: a voter's log, or a mirror's files |
| the wiring in `Mirror` and `Services` | `SurveyFollower`, whose `Source` says in seven fields all that differs between the two |
| most of `MirrorServer` | `Frontend` and `ProcessMetrics` have the routes, Kafka, the warm-up and the metrics. What is left reads the mirror's options |
| `MirrorFolder` | Gone, into `DataFolder`. The label now has a node's format number, so an earlier release refuses a folder that a later one has written |
| the second ledger, which refused when out of touch | Gone. [One ledger](mirror-as-a-service.md) answers from what the shards hold |

That did not shorten the source. The merge, with the filtered topics and the metrics, added 835 lines and removed 665, many of them imports. The gain is that a part is now added in one place.

## What stays apart, and why

| option | why not |
| --- | --- |
| a mirror keeps its files in `LocalFiles` | Those are named by the SHA-256 of their bytes, which the log records and the register does not. A mirror finds a file from its register's row, so it would need an index on disk, and a migration. Receipts, go-ons and the delete watermark mean nothing to it |
| a mirror answers the leader's requests, and uses `ClusterLedger` | That class rests on the heartbeats and epochs of a cluster. The handlers would be as long as `MirrorLedger`'s reads, which are a line each. The rest of that class is the rule for what a mirror answers as of, which a node does not have |
| a mirror's register is filled by `RegisterFollower` | That asks for rows after it hears of a decision, which is a far round trip in every exposure's wait. A mirror makes the row from the files that it has just checked |

So `MirrorFiles` and `MirrorLedger` remain, as the mirror's side of `Source`. These options were judged by reading, and none was built.
