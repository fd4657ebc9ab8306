# An incremental backup failed, and reported a loss that never was

**Found by** a fault run on five nodes, and then shown on one node with no fault. Every later backup into the same folder failed alike.

**Cause.** A run that the last backup's end cuts is packed anew if it is small, and otherwise comes as pages, as a damaged run does. Those pages are as of the run's own last exposure. The taker held the digest of every page against that of the backup's end, so any such run that was not the newest looked like another history.

The check had been given a function from an exposure to its position, and the backup passed one that ignored its argument. A mirror passes its register there, and never had the fault.

**Fix.** A backup looks each position up in the source's register, within the history that it is copying. `SurveySnapshot` now has one source of pages for all its exposures, in place of a source for each end. Asking for the pages as of the backup's end was the other way. It would have needed a new parameter, which a cluster of 4.1 refuses.

**Test.** `BackupWriterTest.backupsOverHttpAddUpWhereverTheyCutTheRunsAndWhicheverComeAsPages` draws the ends of the runs, the ends of the backups, and the runs that come as pages. The earlier tests read their sources from folders, and so never passed this check.
