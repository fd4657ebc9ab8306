# restore-cannot-be-run-again

**Found by** an independent test of the operator's commands. A restore that was killed after founding one node said "Restored" the next time, and the cluster never started. One that was killed while it wrote a new folder was refused for good.

**Cause.** Founding again was skipped once any node had a log. A new folder had no mark of being unfinished, so its own remains looked like a stranger's.

**Fix.** It is founded again if no log was ever used and a first voter lacks one. Unused logs are set aside. A new folder gets the file `unfinished` first, and loses it last. Until then no command starts its nodes, and the next attempt writes it anew, unless a node has run.

**Tests.** In `FolderStatesTest`: `aRestoreThatWasCutShortWhileItFoundedTheClusterIsFinishedByTheNext` and `aNewFolderThatWasCutShortStartsNothingAndIsWrittenAnew`.
