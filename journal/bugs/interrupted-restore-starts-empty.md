# interrupted-restore-starts-empty

**Found by** an independent test of the operator's commands. After a restore that was stopped, or failed on a damaged backup, the node started as an empty survey and acknowledged exposures.

**Cause.** The folder that bars a start was made only after the backup had been checked, which is where nearly every failure comes. `load files` read its archive first too. A new `--dir` was a whole, startable cluster for a moment before that.

**Fix.** `Preload.announce` bars the nodes before any input is opened, and a new cluster's nodes are barred before it exists. A rerun now empties that folder, where it deleted it and made it again. A wiped cluster is founded again before it is filled, and not after, so the bar is the last thing to go.

A failed restore into a folder that was not there still leaves nothing.

**Cost.** After a mistyped path the node does not start until the restore is run, or the folder that the message names is deleted.

**Test.** `FolderStatesTest.noNodeStartsAfterAnInputThatCouldNotBeRead`.
