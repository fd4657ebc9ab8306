# An interrupted rsync got a folder's first entry saved out of turn

**Found** by an independent test of the watcher. rsync sent e10, and was stopped in e8. The watcher had sent nothing yet, and saved e10.

**Cause.** Only rsync's temporary file held e10 back, and rsync deletes that when it stops.

**Fix.** rsync's order is wrong only where numbers differ in width. So a copy that no number orders waits if a shorter name could be
missing: after a gap that crosses a power of ten, or as a first entry whose counter is one. `e9.skip` settles it.

**What lost.** Remembering temporary files that vanished misses an rsync that stops between two files, or while the watcher is down. Holding
every first entry of two digits or more would stop most nights that begin in a new folder.

**Cost.** Under `--gaps` a first entry e12 may have overtaken e8, so there every unpadded number of two digits or more waits. Who has a new
folder each night then needs a `.skip` each night, or one `--sent-log` for all, or the guide's loop.
