# A mirror served an exposure that a kill then took from it

**Found by** an independent test of mirrors, on a disk with a mebibyte free and on one with slow syncs.

**How it showed.** A subscriber got exposure 201. The mirror was killed, and came back with 200, in its look-ups and in its backup.
With the cluster gone, the exposure was gone too, though both of its files lay in the mirror's folder.

**Cause.** The mirror added the exposure's row to its register in memory, and began the sync afterwards. That is a node's way, and right there, since
the log has the row. A mirror has no log: a start takes its end from the register alone. Nor did a failing write of the register show in `/readyz`.

**Fix.** `RegisterStore.appendSynced` writes the rows first and shows them second, under the lock that every sync takes. The mirror calls it through
`DiskWrites`, like its other writes, so a refusal is retried and named. Two other ways lost on paper. Writing the file ahead and appending later lets a sync for
the waits replace it with a shorter one in between. Holding back only the tiles leaves the listing, the digests and Kafka to be held back one by one.

**Cost.** One write and sync of the register's tail is now in each exposure's wait on a mirror, and a backlog no longer shares one among several. It was not timed.

**Test.** `MirrorSimulationTest.whatItHasServedOutlivesAKillThoughOnlyItsRegisterCannotBeWritten`.
