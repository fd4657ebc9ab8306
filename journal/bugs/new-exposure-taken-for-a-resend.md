# new-exposure-taken-for-a-resend

**Found by** an independent test of [the search for a saved twin](file-saved-twice-after-its-long-time-key-is-read.md). `exposureId=2/e2.csv` was refused as a copy of exposure 1, which had its time, band and number of rows, but other rows.

**Cause.** Nothing else was compared.

**Fix.** If the id is just the next, `SavedRows` reads the suspect's alerts, and the file is refused only if the positions and fluxes are the same. The content hash cannot serve, since it covers the time and the chips.

**Cost.** Such a file costs a read of each suspect's alerts, and waits until they are published. An old file with just the next id, whose positions or fluxes this release also reads differently, passes as new. A file whose id leaps ahead is still refused without a comparison.

**Test.** `IngestEndToEndTest.theNextIdAtTheSameTimeIsSavedUnlessItsRowsAre`.
