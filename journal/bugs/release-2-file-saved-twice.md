# A file was saved again after an upgrade changed how its time is read

**Found** by a reading of the changelog, and then shown: with `--column mjd=obs_mjd_utc`, the same command made a second exposure 37 s after
the first.

**Cause.** An exposure with no id is known by its exact time and band, and release 2 had not converted that time.

**Fix.** A new exposure is refused if a saved one has its band and its number of rows, at just the time that the file gives before
conversion. The message says how to compare the two.

**What lost.** Looking for equal rows at any nearby time would refuse simulated surveys, which repeat their rows, and would miss a file
whose flux is now converted too.

**Test.** `FilesTest.aFileThatWasSavedWithItsTimeUnconvertedIsNoNewExposure`.
