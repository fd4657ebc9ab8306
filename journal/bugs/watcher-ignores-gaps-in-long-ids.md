# watcher-ignores-gaps-in-long-ids

**Found by** an independent test of the watcher. An exposure whose id was past 2^35 - 1 overtook a missing one.

**Cause.** Such ids are renumbered, and only kept ids were checked for gaps.

**Fix.** It was mended with [watcher-ignores-counter-after-a-time-in-the-name](watcher-ignores-counter-after-a-time-in-the-name.md), in `Inbox.followsByLongId`, and needed no further change.

**Test.** The last case of `WatcherTest.aMissingNumberIsWaitedForOrSkipped`.
