# late-coverage-is-acknowledged

**Found by** an independent test of senders. Coverage that came after the deadline got a 200, and was not saved.

**Cause.** The comparison passed any outline that the saved exposure lacked, to allow for a chip that had lost a row.

**Fix.** An outline that is lacking is a 409, unless its chip is missing, is not the camera's, or lost a row. The request knows of its own skipped rows. For those of other requests, the leader remembers which outlines were given, for the last 64 exposures that lost any.

**Cost.** A saved exposure does not say why it lacks an outline. So under a later leader, the repeat of a coverage that lost an outline to another request's skipped row gets a 409. It is true that the outline is not saved.

**Test.** `ChipsEndToEndTest.coverageGetsASuccessOnlyIfItIsSavedOrASkippedRowHasCostIt`.
