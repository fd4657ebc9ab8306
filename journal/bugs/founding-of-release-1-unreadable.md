# founding-of-release-1-unreadable

**Found by** an independent test, which took a cluster from release 1 through 3.1.0 to this one. The fault was never released.

**How it showed.** The first upgraded node ended with status 70 and `format 1 has no FoundingBulk`. Its log still had the entry with which release 1 had founded the cluster, and no snapshot covered it.

**Cause.** The founding's payload gained riders, and became a new record, `FoundingBulk`, in place of `Rows`. The tagged format does not store the name of an outermost record, so it read the old bytes. But `Format1` looks a layout up by that name. The one fixture of format 1 has a snapshot past its founding, so no test read that entry.

**Fix.** The layout has the new name.

**Test.** `StoredFolderTest.soDoesOneWhoseLogStillHasItsFounding` opens a second folder that release 1 wrote, with loaded exposures in its founding, and expects the alerts that release 1 served.
