# An interrupted rsync got a folder's first entry saved out of turn

**Found** by an independent test of the watcher. rsync sent e10, and was stopped in e8. The watcher had sent nothing yet, and saved e10.

**Cause.** Only rsync's temporary file held e10 back, and rsync deletes that when it stops.

**Fix.** rsync's order is wrong only where numbers differ in width. So a copy that no number orders waits if a shorter name could be
missing: after a gap that crosses a power of ten, or as a first entry whose counter is one. `e9.skip` settles it.

**What lost.** Remembering temporary files that vanished misses an rsync that stops between two files, or while the watcher is down. Holding
every first entry of two digits or more would stop most nights that begin in a new folder.

**What remains.** A first entry e12 from a source that has e8 but no e10 looks just like a survey that begins at 12. The guide's loop copies
in the right order.

**Test.** `RsyncTest.anEntryThatNoNumberOrdersWaitsForThoseThatRsyncSendsAfterIt`.
