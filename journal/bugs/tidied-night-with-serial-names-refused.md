# A night's seal refuses a whole exposure once an earlier one is deleted

**Found by** an independent test of [the check of seals above](ingest-of-nested-files-ignores-the-seal.md), which caused it. 4.0.0 saves the exposure.

**How it shows.** `n.done` seals `n/out/cat_00004.csv` to `cat_00011.csv`, four to an exposure. The first exposure is sent and deleted. `ingest` then refuses the second, since `cat_00004.csv` "is not there". Nothing is lost.

**Cause.** `SealAbove` takes an absent table for a part if its name differs only where the given names do. A serial number for each file makes every file of the night such a table.

**Why the check stays.** Without it a cut or half-copied exposure is saved short for good.

**Tried.** Such tables were taken for other exposures' if this one had a table for each of the camera's chips, and they came to a multiple of its tables. That [saved halves](far-seal-takes-absent-parts-for-other-exposures.md), and was undone: the second pieces of all chips have just those names and that count.
A list of chips alone fails in the same way. So do tables of several chips: under a list of four rafts, two rafts with chips 0 to 3 would pass for all.

**To avoid it,** keep the files until the night is sent, or seal each exposure. The refusal says how.

**Test.** `SealsAboveTest.anotherExposuresSerialNamesNeedNotBeKept` is expected to fail.

**Fixed in release 5,** by [manifests](../manifests.md). Each exposure has its own manifest, and no other's files matter to it. `ManifestTest.aSealOfRelease4RefusesItsFilesUnlessAManifestListsThem` replaces the test above.
