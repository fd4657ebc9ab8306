# share-record-lies-on-the-share

**Found by** an independent test of the operator's tools. A watcher without a state folder, or with `--sent-log` on its share, was restarted while that share was away. It answered the roll call for the empty mount point, and two sound chips were lost.

**Cause.** [Its record of the share](watcher-started-without-its-share.md) lay beside its log, and so on the share.

**Fix.** A watcher tells the leader the kind of its folder's file system, and its path within that. A run speaks for an earlier one only if those agree, so the earlier one holds the deadline, and `status` says why. Answers that were given before they changed are void.
My first version counted the mounts on the way. `share-bound-into-a-container-is-not-missed`, of the same test, showed that a container's empty mount point is a mount too.
Refusing to start without a state folder would have stopped every service without a home whose inbox is on a disk of its own.

**Cost.** Another folder under the same path may need one `skip --watcher`, unless an exposure is whole first. A share *within* the inbox is still forgotten if `--sent-log` lies on that very share, or if its empty mount point is bound in its place.

**Test.** `DeadlineSimulationTest.butOnlyOnceTheShareOfThatFolderIsMountedAgain`, and `FolderOriginTest`.

**Beside it,** `watcher-exits-while-its-share-is-away`: with its inbox inside the share, the watcher could not start at all, and counted as dead after 15 s. [No time gives it up any more](cut-off-watcher-counts-as-dead.md).
