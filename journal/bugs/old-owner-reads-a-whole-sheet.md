# old-owner-reads-a-whole-sheet

**Found by** reading what release 3 does with a newer node's orders, before any release had it.

**Cause.** Release 3 reads all the light curves of an order into its heap at once, and relies on the asker to keep that to 2 MiB. A stream server now asks for the heads of
up to 16,384 alerts, whatever their histories. During an upgrade, a deep field in few shards could so take hundreds of MiB of an old node's heap.

**Not seen.** With 2,000 stars of about 8,000 detections each, `tile-order=4` and one reader, idle old nodes of 512 MiB survived. We did not try it under load.

**Fix.** Until the map has the new level, listings are measured, and `TileOwners` asks for at most 8 MiB of light curves at a time. That replay then took 1.8 s and not 1.3, with the same bytes.

**Test.** `OwnersSimulationTest.besideRelease3NoOwnerIsAskedForManyLongHistoriesAtOnce`.
