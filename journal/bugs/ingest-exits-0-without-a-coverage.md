# ingest-exits-0-without-a-coverage

**Found by** an independent test of resends. A part of an exposure's coverage was sealed after the exposure was saved. After a restore, `ingest` brought the exposure back without that part, said nothing, and exited with 0.

**Cause.** The check for what is left out knew only of a coverage that was late as a whole.

**Fix.** The resend notes which outlines it had to leave out to match the receipt. `ingest` names them and exits with 1, and the watcher reports them.

**Cost.** None.

**Test.** `ChipManifestsEndToEndTest.anIngestThatBringsAnExposureBackWithoutALateCoverageFails`.
