# vanished-subfolder-counts-as-silence

**Found by** an independent test of the deadline. A link in the inbox led into a share that was unmounted for a while, and the exposure was saved without the chips there.

**Cause.** A link that leads nowhere counted as empty, even if it had led to manifests a moment before.

**Fix.** A link that has lost its folder holds the deadline, as a folder that cannot be read does. A mount point inside the inbox is treated as [the inbox's own](vanished-share-counts-as-silence.md).

**Cost.** Whoever deletes an old folder must delete its link too, or the next exposure that lacks a chip waits. The watcher names the link.

**Test.** `ManifestIndexTest.aShareThatIsAwayHidesItsManifestsAndTakesNoneBack` and `aLinkThatHasLostItsFolderIsGivenUpByDeletingIt`.
