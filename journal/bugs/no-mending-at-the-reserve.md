# A shard could not be mended on a disk at its reserve

**Found by** a reading of [the fix for moves that filled disks](shard-moves-fill-the-disks.md), and shown by a test of the store. Every page of a repair was refused.

**Cause.** Uploads and copies stopped at the same line, and uploads take a disk right up to it. Among four nodes or more, their files may have to stay until the damaged replica has synced, so neither could go on.

**Fix.** A copy into a shard that the node already holds, whole or in part, may use half of the reserve. A new shard still stops at the reserve.

**Cost.** The log and the flushes have half the reserve while such a copy runs. A repair that needs more than that still waits for room.

**Test.** `StoreCostTest.aHeldShardIsMendedWithHalfOfTheReserveAndNoMore`.
