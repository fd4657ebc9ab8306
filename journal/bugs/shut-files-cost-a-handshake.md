# shut-files-cost-a-handshake

**Fixed. Found by** looking for the cause of [the night's collapse](whole-night-collapse.md) elsewhere. We did not try to make a node collapse with it.

**Cause.** Past the [cap on open files](open-files-have-no-cap.md), a file was mapped for its next read, and unmapped when it was shut again. That stops each of the JVM's threads in turn, and one unmapping waits for another.

**Fix.** A file that has been shut is mapped only after 256 more reads. Files under the cap are read as before. Never mapping it again lost, since a field that has become busy would go without advice for good.

**Cost.** Those reads give the kernel no advice, so it may read ahead in vain. They count as cached, and a copy's stay in the page cache.

**Test.** `OpenFilesTest.filesThatTakeTurnsToBeOpenAreNotMapped`.
