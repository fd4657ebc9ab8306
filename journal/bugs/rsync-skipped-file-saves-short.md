# rsync-skipped-file-saves-short

**Found by** an independent test. rsync could not read one chip's file, went on, and exited with 23. Under `--markers --chips any` the exposure was saved with 150 of 200 detections.

**Cause.** The watcher took a folder's restored time for proof that rsync had brought all of it. rsync gives that sign after a failure too.

**Fix.** A marker that was copied with its time waits for a `touch`, whatever follows. A [seal](../seals.md) lists the file.

**Test.** `RsyncTest.aMarkerThatCameWithItsTimeWaitsWhateverRsyncDoesNext`.
