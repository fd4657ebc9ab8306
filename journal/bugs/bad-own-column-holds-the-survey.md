# bad-own-column-holds-the-survey

**Found by** an independent test of the deadline. One chip had `x` in a declared column of floats, and the whole exposure was held.

**Cause.** The watcher guessed the columns as `ingest` does, and fell back to none after a fault. So every chip seemed sound, and the fault came up only after the faulty ones had been sorted out.

**Fix.** A manifest gives the id, so the watcher knows which columns count, and reads under those from the start. For a resend they are the receipt's, so the same chip is left out again.

**Cost.** None. One chip with another `previous` still holds the exposure, since that line may give up a whole one.

**Test.** `ChipManifestsEndToEndTest.aChipWithABadCellInADeclaredColumnIsLeftOutAndAgainAfterALoss`.
