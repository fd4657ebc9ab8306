# Lost heads are not made again

`saving/lost-heads-are-not-made-again`. **Found by** an independent test of disk faults. The heads of 40 exposures got no file on a full disk, and still had none after room had returned, a whole replay and 160 idle seconds. No alert was wrong, but replays walked histories until a restart.

**Cause.** `HeadLog` kept its last 1,024 sets in memory whatever became of their files, so nothing seemed to be lacking. And `HeadBackfill` never went back over exposures that it had passed.

**Fix.** Every 30 s the log forgets the sets that have no file, and tells the backfill the first of them. Streams and the backfill then make them again.

To forget them at once would have a node with a full disk work the same heads out for ever. So the log forgets nothing until the disk has room and takes a trial write of 4 KiB. A disk may take that and no real file, so the backfill also waits twice as long before each further try, until a new exposure comes.

The first fix forgot every lost set. In `CatchingUpTest`, scattered readers then had 8.5% more heads worked out, though memory held them all. So a set whose pages are in memory stays until the backfill comes for it.

**Cost.** One listing of the folder every 30 s, and a trial write as often while heads are lost.

**Tests.** In `HeadLogSimulationTest`: `anIdleNodeStoresLostHeadsAgainOnceItCanAndNoSooner` and `aDiskThatTakesOnlyTinyFilesIsTriedEverLessOften`.
