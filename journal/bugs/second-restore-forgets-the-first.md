# A second restore of one backup does not know of the first (open)

**Found by** an independent test of the operator's tools, as a suspect.

**How it shows.** A backup ends at exposure 3. After a restore, another exposure takes the lost id 4, and a reader gets some of its alerts. The same backup is restored again, and the first exposure 4 is sent with its receipt. The reader resumes with `after=` and no `digest`, and gets a 200.

**Cause.** A receipt vouches for the last loss (`Editions.doubtsOfResend`). The backup knows of neither restore, so the second cluster counts one loss where there were two.

**Options that lost,** all on paper. The second cluster gets the same backup, commands and uploads as one that is restored for the first time, so only something outside them could tell.

| option | why not |
| --- | --- |
| Doubt every resend after a restore | Every reader without a digest would then get a 409 after an ordinary restore, against the manual |
| Note each restore in the backup's folder | It may be read-only or one of several copies, and the manual asks for trial restores |
| Count restores in the plan | A restore into a new folder has a new plan |

**What holds.** A reader that sends its `digest` is told. The other exposure's own receipt carries its doubt, and that is the one which a watcher's log keeps. A backup that is taken after the first restore has that loss.

**Test,** expected to fail: `UnlikeLoadsEndToEndTest.aReceiptDoesNotVouchForASecondRestoreOfOneBackup`.
