# vanished-share-counts-as-silence

**Found by** an independent test of the deadline. A watcher's share was unmounted for 12 s. The watcher took back two chips that the cluster held, and let the deadline pass without them.

**Cause.** An empty mount point looks like a folder whose manifests were deleted.

**Fix.** `ManifestIndex` notes for each folder how many mounts lie on the way to it. If another folder appears in its place under fewer mounts, the share is away. Its manifests stay known, and no deadline passes.
Comparing devices would miss a bind mount. Holding for every new inode would stop a survey that moves its inbox aside each night.

**Cost.** After an unmount that is meant, the watcher must be told, and says how. The table of mounts is read whenever a folder has changed.
It also [remembers its shares through a restart](watcher-started-without-its-share.md).

**Test.** `ManifestIndexTest.aShareThatIsAwayHidesItsManifestsAndTakesNoneBack`.
