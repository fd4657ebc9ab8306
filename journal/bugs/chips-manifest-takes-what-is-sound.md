# chips-manifest-takes-what-is-sound

**Found by** an independent test of the deadline. A chip's manifest listed its table and a coverage. A bad depth lost the chip's sound rows, and a bad row lost the whole exposure's sound coverage.

**Cause.** `SoundChips` left out any manifest of one chip that failed to read, whichever of its files had the fault.

**Fix.** `ListedCoverage` reads the manifest's coverage apart. The exposure is held if that has the fault, or has outlines of other chips. The same check now guards a chip that is left out for its time or band.
A faulty table beside only its own chip's outline is still left out, since a missing chip gives no limits.

**Cost.** These cases stop the survey until someone mends the file. Sending half a manifest was not tried, since the log of what was sent knows only whole ones.

**Test.** `ChipManifestsEndToEndTest.aChipIsLeftOutOnlyIfNothingSoundGoesWithItsManifest`.
