# The watcher waited at a file that was deleted

**Found** by an independent test of the watcher. A file was deleted while its writer had it open. The watcher reported `NoSuchFileException`
until it was restarted.

**Cause.** The index believed events. A write to a deleted file is still reported under its old name, which put the name back. And after an
exchange of two names, the last event says that the name is gone.

**Fix.** An event only says which name to look at. The watch also has `IN_EXCL_UNLINK`, or else the old writer would cast doubt on a new
file of that name.

**Cost.** One `stat` for each name in a batch of events.

**Test.** `WatcherTest.aFileThatIsDeletedUnderItsWriterHoldsNothingUp` and `aFileThatIsExchangedIsStillThere`.
