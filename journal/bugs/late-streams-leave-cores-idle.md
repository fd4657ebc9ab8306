# Late streams are slow while cores are idle

**Fixed. Found by** [the second night among two billion objects](../two-billion-objects.md#the-hard-cases), in one run at forty times the real pace.

**How it showed.** The host took half of one machine's cores, and its two whole streams fell behind. Others followed while three machines joined and the leader was lost. 31 of 300 subscribers waited over a minute, and the worst 415 s. Every answer was right.
Once behind, a stream got 28,000 alerts a second even after the night had ended, where it had kept up with 51,000. A third of the cores were idle.

It showed again in [three whole nights](../nights-of-release-5.md) on three machines, where late whole streams got a fifth of the live rate beside two to four idle cores of eight.

**Causes.** A stream was not woken when its waiting chunk was begun, so all the whole streams at the rear had one chunk on its way between them. And their histories came over one connection from each owner, which was full.

**Fix.** The stream is woken, and a late one's light histories come from the node's own replica. In three more nights, five of the six surviving nodes caught up while exposures came.
The sixth used seven of its eight cores, and that is [the overload of busy nodes](overload-lowers-the-rate.md).

**Limits.** The night among two billion objects was not run again. There a node holds only a quarter of the shards, so most histories still cross a link.

**Tests.** `ChunkQueueTest.theRearGetsMostTurnsThoughThoseAheadAlwaysHaveOrdersWaiting` and `ColdReadsTest.aLateStreamsLightHistoriesCrossNoLinkThoughTheyAreCold` each fail without their fix.
