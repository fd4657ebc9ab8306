# After a restore the watcher waited for a coverage that never was

**Found** by an independent test of the watcher. e2 had no coverage and e3 had. Both were lost in a restore, and e2 then waited for ever.

**Cause.** Whether the entry before had coverage was remembered from e3.

**Fix.** That is forgotten whenever the watcher finds its place again. An exposure that matches its logged hash waits for no coverage at
all.

**Test.** `WatcherTest.afterARestoreNoEntryWaitsForACoverageThatItNeverHad`.
