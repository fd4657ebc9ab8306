# shut-files-cost-a-handshake

**Fixed. Found by** looking for the cause of [the night's collapse](whole-night-collapse.md) elsewhere. We did not try to make a node collapse with it.

**Cause.** Past the [cap on open files](open-files-have-no-cap.md), a file was mapped for its next read, and unmapped when it was shut again. That stops each of the JVM's threads in turn, and one unmapping waits for another.

**Fix.** A file that has been shut is mapped only after 256 more reads. Files under the cap are read as before. Never mapping it again lost, since a field that has become busy would go without advice for good.

**Cost.** Those reads give the kernel no advice, so it may read ahead in vain. A copy's reads stay in the page cache. Meanwhile the file counts as cold, so a pointing reads it, and other replicas leave its histories to their owner.
At first it counted as cached. An independent test showed that a pointing then read only a fifth of its field.

**Test.** `OpenFilesTest.filesThatTakeTurnsToBeOpenAreNotMapped`.
