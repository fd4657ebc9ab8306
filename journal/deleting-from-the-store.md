# Every place that deletes from shards, backups, loads and exports

A passing read error once made voters delete their logs. This is the same audit for everything else that is stored. The
rule: an error is no evidence of damage or absence, damage is no licence to delete, and a failed sync is never repeated.

## What deletes or overwrites

| place | what goes | why that is safe |
| --- | --- | --- |
| `ShardFiles.commit` | the old manifest | The new one is synced first, then renamed. Every run that it names is already synced, with its name. A retry writes a new file. |
| `ShardFiles.sweep` | runs that the manifest does not name | Only after this process has written and synced that manifest. Runs that are still being written are spared. |
| `ShardFiles.tidy` | the same, at opening | The manifest is written anew first. If that fails with under 1 MiB free, only the deletion can make room, and it then rests on a manifest that passed its checksum, whose runs all opened, after a folder sync. It is the one place where that sync may be a repeat. |
| `ShardFiles.doneWriting` | an unfinished run | No manifest was ever offered its name. A finished run stays even if its manifest's write failed, since that manifest may be the one that survives. |
| `Disk.create` | a file of the same name | Only drafts, and run numbers above all that a listing showed. A failed listing throws. |
| `SegmentShard.commit` | slices in memory | After the manifest that covers them is synced. |
| `Repairs.swap` | a damaged or stranded shard | After the whole copy is synced. Meanwhile the replica reports nothing as synced, so the log keeps what follows. |
| `Assignments.delete` | a shard that moved away | A quorum read shows the map without it, and the leader drops a replica only once all that stay are current and synced. |
| the log's trim, on `Replica.synced` | entries | A replica reports a position only when it is proved, whole, and has itself written that manifest. |
| `LoadCheck.finish` | `contents` | The register holds its rows. The deletion is synced before any shard is used. |
| `Preload.begin` | `loading`, `loading-anchors` | They were never committed, and no node starts beside `loading`. |
| `Preload.commit` | an earlier load | It still has `contents`, so no node has used it, and its replacement is synced. |
| `Refounding.run` | the folder's label and the cluster id | No node's log folder holds a file, by a walk that throws on any error. |
| `ShardFiles.clearLeftovers` | runs that earlier copies left, and this one does not keep | The present manifest is written anew and synced first, on a full disk too. |
| `BackupWriter` | `contents` | The new one is of the same history and no shorter, and all that it names is synced. |
| `ParquetExport.write` | nothing | It refuses a folder that is taken. |

## What reads a failure

| place | before | now |
| --- | --- | --- |
| `RunFile` | Any read error was damage, so a blip had every shard that it touched copied, on all nodes. | The reader goes to another replica. The same bytes are read again after 30 s, and only a second failure starts a copy. The end of the file is damage at once. |
| `Assignments.open` | Any failure was damage, including no descriptors, no memory and a newer format, whose shard was then replaced. | Only failed checks are damage, and disk errors that last 30 s. It tries again each second. |
| the `lineage` file | Damaged or absent meant "fits any log". | See [proving a shard's history](proving-a-shards-history.md). A failed read of it stops the start. |
| `SegmentStore.history` | | It skips a manifest that cannot be read, so that a bad sector can mend itself. That shard is proved when it opens. |
| opening a shard | It synced the folder again, and then trusted a manifest whose first sync might have failed: it deleted runs and let the log be trimmed. | Neither happens until the manifest has been written anew. |
| `Files.exists` in `Preload`, `ParquetExport`, `DataFolder` | An error meant absent. A node could start beside an unfinished load, and a load could build on an old one's files. | `FolderDisk.exists` throws. |
| `Files.exists` in `ClusterFolder`, for a load | An error hides the cluster or one node. | The same, and harmless here: a new cluster is refused in a folder with parts of one, and founding again needs every node. |
| `FolderDisk.freeBytes` | An error gave 0. | It throws. |
| `FolderDisk.open` | Only "no such file" is absence. | The same. |
| `LoadCheck` | A failed deletion of `contents` was ignored, and a later load would then delete shards that had grown since. | It is tried until it is synced. |
| `Preload.begin` | It deleted a finished load before the new one had begun. | The old one stays until the commit. |
| `SegmentShard.append` | Running out of memory could keep some slices without moving the position. | It changes all or nothing. |
| `ParquetExport` | It renamed without a sync. | It syncs each file and folder, renames, and syncs the parent. |

## The choice of 30 seconds

Copying on the first error was already safe, since the old files stay until the copy is synced. But it rewrites a whole
node for a blip, and holds the log meanwhile. Never copying would leave a bad sector for ever. An outage that outlasts the
30 s still costs needless copies, and loses nothing.

## How it is tested

The simulated disk fails reads, opens and syncs on all nodes at once, in the seeded simulation. As on Linux, a later sync
does not keep what a failed one lost. `ShardHistoryTest` demands that a blip has no shard copied and that a bad sector
mends itself. `StoreDamageTest` cuts the power after a failed sync and a restart.
