# share-record-lies-on-the-share

**Found by** an independent test of the operator's tools. A watcher without a state folder, or with `--sent-log` on its share, was restarted while that share was away. It answered the roll call for the empty mount point, and two sound chips were lost.

**Cause.** [Its record of the share](watcher-started-without-its-share.md) lay beside its log, and so on the share.

**Fix.** A watcher tells the leader how many mounts lie on the way to its folder. A run speaks for an earlier one only once it has as many, so the earlier one holds the deadline, and `status` says why. Answers that were given before the count changed are void.
Refusing to start without a state folder would have stopped every service without a home whose inbox is on a disk of its own.

**Cost.** A folder that is moved off its share under the same path needs one `skip --watcher`, unless an exposure is whole first. A share *within* the inbox is still forgotten if `--sent-log` lies on that very share.

**Test.** `DeadlineSimulationTest.butOnlyOnceTheShareOfThatFolderIsMountedAgain`.

**Beside it,** `watcher-exits-while-its-share-is-away`: with its inbox inside the share, the watcher could not start at all, and counted as dead after 15 s. [No time gives it up any more](cut-off-watcher-counts-as-dead.md).
