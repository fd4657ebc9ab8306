# After a restore the watcher sent other content under the same id

**Found** by an independent test of the watcher. An exposure's coverage came late and was left out. After a restore it was sent with that
coverage, five alerts changed, and a subscriber got `OtherHistory`.

**Cause.** The log kept an id and a time, and dropped even those once the cluster lacked them. What was sent again was whatever the folder
then held.

**Fix.** The log keeps each exposure's hash, through a restore. What would take a lost id, or pass one, must be that exposure, with or else
without its coverage files. Otherwise the queue holds. For a line of the released watcher, the fingerprint of the files stands in for the
hash.

**What lost.** A note that says only that coverage was left out would mend this case, and not a file that was corrected later, or a new
exposure that is numbered into the place of one whose files are gone.

**Cost.** If the lost files are gone, or the folder is used for another cluster, somebody must delete the log. The log has one more line for
each exposure. A watcher that has lost its log too cannot know what was saved.

**Test.** `WatcherTest.afterARestoreALateCoverageIsStillLeftOut` and `afterARestoreNothingElseTakesALostId`, and `WatcherModelTest`.
