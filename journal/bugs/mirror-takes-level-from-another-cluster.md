# A mirror took the feature level of an unrelated cluster

**Found by** an independent test of [the fix for going back](mirror-keeps-level-after-going-back.md), which caused it, before 4.1.0's release. A mirror's `--url` also named an empty cluster of 4.0.0 with the same settings.
Once its only upstream of 4.1 had died, it published by either reading of its filter: 258 alerts where the stream had 180.

**Cause.** It heard the level before it checked whose history the news was of.

**Fix.** The level counts only in news that has all of the mirror's register, as an outlook does.

**Beyond this fix.** By the code, a mirror that is fed only by one of 4.0.0 does not hear that its cluster has gone back.

**Test.** `MirrorInUpgradeTest.theLevelOfAnotherHistoryCountsForNothing`.
