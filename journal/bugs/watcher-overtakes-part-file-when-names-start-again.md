# A `.part` file was overtaken when names started again

**Found** by an independent test of the watcher. After last night's e3, tonight's e2 passed `e1.csv.part`.

**Cause.** An unfinished file that sorts no later than the last entry sent was taken for an abandoned attempt.

**Fix.** It is passed over only if the names have not started again, and it is older than that entry or is a late coverage. The names alone
were not enough: after a night whose only entry was e1, e2 seems to follow.

**Test.** `WatcherTest.anUnfinishedFileIsNotOvertakenWhenNamesStartAgain`.
