# chip-of-several-sealed-files

**Found by** a reading of [the judge of wholeness](../wholeness.md). Where each chip had several files, each with its own seal, the exposure was saved once every chip had its first.
A second reader found that this recurred at every exposure, and that a late file in a chip's folder was never noticed once three more entries had gone.

**Cause.** A chip counted as soon as it had a row, and nothing was learnt from one that turned out to have more. An entry's own time does not move for a file in its subfolder.

**Fix.** Files that are sealed one by one need a seal of their folder if a chip has rows in several, if their names count pieces (`3_part0.csv`), or if a chip ever had several that were named alike. The log keeps that as `FORM divided`, which 4.0 passes over.
An unfinished `part-1.csv.tmp` holds its entry. The watcher looks into one older entry's subfolders at each look, and a late file holds the queue.
A folder's seal now outranks that of its only file, or sealing the folder would not have ended the wait.

**Cost.** A pipeline that stops dividing its chips must seal folders, or have those lines taken out of the log.

**What has no fix.** A sealed `detector=N/part-0.csv` for every chip, with no other sign, is [just what Arrow and Spark write for one file a chip](../wholeness.md#what-a-seal-has-to-mean), which the contract calls whole.
The second reader weighed a doubt on that name too. `WholenessModelTest` demands that this very layout goes unattended, so the expected failure contradicted it.
That test, `theChipsFirstFilesWaitForASealOfAll`, now has names that count pieces, and its old input begins `aChipsLateFileHoldsTheQueueAndLaterChipsNeedASealOfAll`.

**Tests.** Those two and `aChipWaitsForAFurtherPieceThatIsUnfinished`, in `CutFilesTest`; `WholenessTest.aChipOfSeveralFilesNeedsOneSealOfThem`.
