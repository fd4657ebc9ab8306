# old-file-resent-with-other-alerts

**Open in part.** **Found by** reading the changelog against the promise of the same bytes. An exposure that an earlier release had published is lost by a restore or by `go-on`, and its file is sent again. If this release reads or decides it differently, other alerts get its ids.

**Fixed.** The watcher took an old line of its log for a match if the file was unchanged, though the line has the time that was saved. It now holds the queue if that time differs.

**No rule can tell the rest.** 3.0.0's log has no hash of the rows, plain `ingest` has no log, and the cluster has lost its own record. As in [old-recipe-resent-with-other-bytes](old-recipe-resent-with-other-bytes.md), a survey that was upgraded just before that exposure leaves the same backup and the same file, and needs the other reading.

**What lost.** Refusing every exposure after a restore of 3.0.0's backup would stop the watcher's own recovery, for files that nearly always read alike.

**Test.** `WatcherTest.afterARestoreAFileWhoseTimeAnEarlierReleaseReadOtherwiseIsHeld`. `afterARestoreAFileWhoseRowsAnEarlierReleaseReadOtherwiseIsHeld` is expected to fail.
