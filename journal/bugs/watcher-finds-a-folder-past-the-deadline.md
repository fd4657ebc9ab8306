# watcher-finds-a-folder-past-the-deadline

**Found by** an independent test of senders. Among 102,400 sent manifests, a restarted watcher found one host's chips only after the deadline.

**Cause.** Each look examined 2,000 old entries in turn, and folders queued among the manifests. Nothing tied the deadline to a look being complete.

**Fix.** Folders take their own turns. Before it answers [the roll call](../roll-call.md), the watcher examines every folder and manifest, so a slow search costs only time.

**Cost.** A deadline passes later by one such look.

**Test.** `ManifestIndexTest.amongOldManifestsANewOneIsFoundAtOnceAndAChangedOneByAWholeLook`.
