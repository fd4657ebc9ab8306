# old-file-resent-with-other-alerts

**Found by** reading the changelog against the promise of the same bytes. An exposure that an earlier release had published is lost by a restore or by `go-on`, and its file is sent again. If this release reads or decides it differently, other alerts get its ids.

**Cause.** The cluster has lost its own record, and the sender had none that named what the alerts depend on. As in [old-recipe-resent-with-other-bytes](old-recipe-resent-with-other-bytes.md), a survey that was upgraded just before that exposure leaves the same backup and the same file, and needs the other reading.

**Fix.** A sender keeps [receipts](../editions-and-receipts.md), and a resend with one is saved only to give the same alerts. Without one, the exposure after an earlier release's last is refused if it may replace a lost one.
Release 3 had turned that refusal down, since it stops the watcher's own recovery for files that nearly always read alike. With a new recipe the alerts always differ, and a watcher that has receipts passes it.

**Limit.** Among this release's own exposures, a resend without its receipt looks like a new one, [unless its id is known to be lost](resend-without-receipt-changes-bytes.md). A reader who resumes within it is then asked for a digest.

**Tests.** `ReceiptsEndToEndTest`, `EditionSimulationTest`, and `WatcherTest.afterARestoreAFileWhoseRowsAreNowReadOtherwiseIsHeld`.
