# Adding to a backup

**The problem.** Every backup was whole: 5.5 TB each morning in the tenth year, for a night of a few gigabytes.

**Options.** Only the last was built.

- *Copy the new files.* Replicas' runs differ, and a merge rewrites most of a shard, so the new files are not the new detections.
- *Extend the backup's own store.* Each commit writes the list of all manifests twice, and that list grows with every night. The register's tail, of up to megabytes, would be rewritten too. Shards would reach the new state one by one.
- *A store of its own for each range of exposures.* Nothing old is written again, the code that fills it is that of any [copy](copying-runs.md), and replacing `contents` is the one commit.
  As that file names the end, a lost last increment is noticed. A restore reads a shard as the runs of all parts together, and merges them as a node in a backlog would.

**What an increment adds to the folder,** in bytes a detection, beside what a whole backup grew by. One field of 100,000 stars, a fifth junk, and coverage of 196 chips.

| the increment | 256 shards | 4,096 shards |
| --- | --- | --- |
| ten exposures of 40,000 | 34.9 against 30.0 | 40.1 against 31.4 |
| one of 40,000 | 48.8 against 31.8 | 92.1 against 32.9 |
| one of 2,000 | 178 against 44 | 794 against 62 |

So the aim of twice the stored bytes is missed for very small increments. Each touched shard costs a run's footer and index, about 700 bytes, as it does in a node's flush, and each shard an entry in both lists.
That was 0.3 MB with 256 shards and 1.5 MB with 4,096. One run for all shards would end it, but a restore would then have to split every increment by pages.

**Many increments.** With 200 of one exposure of 10,000 rows each, the last took 0.5 s, and the folder had 102 MiB against a whole backup's 70. On busy cores it restored in 8.2 s against 3.6 s.

**An unfinished increment** may be of exposures that the cluster has since lost. Refusing the folder would stop the backups just after a restore from it, and deleting might take the last trace of them. It is renamed.
