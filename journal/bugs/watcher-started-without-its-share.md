# watcher-started-without-its-share

**Open.** **Found by** a reading of the fix of [vanished-share-counts-as-silence](vanished-share-counts-as-silence.md), and not shown on real processes. A watcher that starts while its share is away takes the mount point for an empty folder, and a link into it for one that leads nowhere yet. A deadline can then give up chips that are sealed on the share.

**Cause.** The watcher knows its shares only from its own looks, and keeps that in memory.

**A fix to try.** Keep each folder's mounts and link in the state folder, beside the spare log. A restart is now the way to say that an unmount is meant, so that would need another.

**Test.** `ManifestIndexTest.aWatcherThatIsRestartedWhileItsShareIsAwayStillMissesIt`, which is expected to fail.
