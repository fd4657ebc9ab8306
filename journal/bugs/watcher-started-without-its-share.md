# watcher-started-without-its-share

**Found by** a reading of the fix of [vanished-share-counts-as-silence](vanished-share-counts-as-silence.md). A watcher that started while its share was away took the mount point for an empty folder, and a link into it for one that led nowhere yet. A deadline could then give up chips that were sealed on the share.

**Cause.** The watcher knew its shares only from its own looks, and kept that in memory.

**Fix.** `KnownShares` keeps the inbox's links and mounts in a file beside the spare log, or else beside the log. One that a later run does not find counts as unreadable, so the watcher sends what it sees and lets no deadline pass. Each is judged by what the look itself saw, since a share may return just after it.

**Cost.** A restart no longer says that an unmount is meant. Deleting the link or the empty folder does, or deleting that file while the watcher is stopped. A watcher that is run once under systemd's bind mounts and then by hand, with the same state folder, holds deadlines until then too.
A watcher that has never seen the share still cannot know of it. For one without a state folder, [the cluster remembers](share-record-lies-on-the-share.md).

On real processes with a bind mount, the watcher lost two of four chips before the fix. After it, it said what was away, and saved all four once that was back.

**Test.** `ManifestIndexTest`, in `aWatcherThatIsRestartedWhileItsShareIsAwayStillMissesIt`, `aShareThatIsAwayHidesItsManifestsAndTakesNoneBack` and `aShareThatIsGoneForGoodIsGivenUpByDeletingItsFolderOrTheNamedFile`.
