# The watcher asked for a `.missing` file and ignored it

**Found** by an independent test of the watcher, with a FITS file that lacked one chip's extension.

**Cause.** Such a chip has no file name to add `.missing` to, and the watcher gave the check no `.missing` files.

**Fix.** The check looks for `e7-chip2.fits.missing` beside `e7.fits`, and the message gives that name. That file sorts before `e7.fits`
and would have claimed `e7-coverage.csv`, so tables now claim first.

**What lost.** Taking `2.fits.missing` would have excused chip 2 in every later exposure of the watched folder.

**Test.** `WatcherTest.aFileThatSaysThatItIsOneChipWaitsForTheOthers`, `FilesTest.aMissingChipDoesNotTakeItsFilesCoverage`.
