# file-saved-twice-after-its-long-time-key-is-read

**Found by** an independent test of tables across an upgrade. 3.0.0 saved a FITS file at its `MJD`. This release also sees its `midpointMjdTai`, and saved it again 15 s later.
A header's id that was just the next did the same.

**Cause.** The search for a twin knew only times that differ by a scale. For an id that 3.0.0 passed over, it ran only if that id skipped some.

**Fix.** `EarlierReadings` keeps every time that the headers and the path give. A saved exposure at any of them, in any scale, with the same band and number of rows, refuses the file.
The search runs for every id from a header or a path, and so covers partition folders such as `visit=7`.

**What lost.** Comparing rows with the saved exposure misses a file whose rows are now read differently too, and refuses simulated surveys that repeat their rows.

**Cost.** Two exposures with ids in their headers and exactly the same time, band and number of rows need `--id` for the second, unless they are sent in one run ([since narrowed](new-exposure-taken-for-a-resend.md)). A hundred more rows of the register are read.

**Test.** `FilesTest.aFileThatWasSavedByAnotherOfItsTimesOrWithoutItsIdIsNoNewExposure`.
