# skipped-row-stops-a-camera-with-coverage

This is `senders/skipped-row-stops-a-camera-with-coverage`. **Fixed.** **Found by** an independent test of senders. Under `camera --coverage`, a skipped row with no valid chip got its exposure refused for having no coverage.

**Cause.** The sender rightly dropped every outline, and then sent no part `coverage`.

**Fix.** It sends a coverage of no rows, and so does `resend`.

**Cost.** None.

**Tests.** `ChipManifestsEndToEndTest.aSkippedRowOfNoChipLeavesNoLimitsAndStopsNoCameraWithCoverage`.
