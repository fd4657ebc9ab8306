# upload-of-coverage-alone-gives-false-limits

**Found by** an independent test of uploads. A body with only the part `coverage` was saved as an empty exposure, so every star under it got a limit.

**Cause.** The check for an empty body counted coverage as a part. The manual has coverage "beside" a table, and asks for a table of no rows where there are no detections.

**Fix.** It is a 400, unless that very exposure is saved already. A test that sent coverage alone now sends an empty table with it.

**Test.** `CoverageUploadTest`.
