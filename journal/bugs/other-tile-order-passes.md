# Shards of another tile order could pass their proof

**Found by** the author of the check, and listed by an independent reading of the journal. On 4.0.0 it gave a 404 for a saved object.

**How it showed.** One backup is restored under two tile orders, and a node gets the other cluster's folder of shards. If those shards have no object that belongs elsewhere, it serves them, though they lack objects that belong there.

**Cause.** A digest must survive a restore into other tiles, and nothing else named them. A sample of 16 objects shows only what is too much, and never what is missing.

**Fix.** Once its shards are proved, a node or a mirror labels their folder with the tile order and the number of shards. A start, a promotion and a mirror's new charter must fit the label. The parts of a backup must have one charter too.

Naming the tiles in each manifest lost: shards share their flush files, so only whole folders travel, and it would change a format for no more.

**Cost.** One empty file. A folder of an earlier release is judged once more by the sample, and by its highest shard, since nothing else in it names its tiles.

**Tests.** `TilingTest`, `UnlikeLoadsEndToEndTest`, and `BackupWriterTest.aPartOfABackupWithOtherTilesIsRefusedThoughItsHistoryIsTheSame`.
