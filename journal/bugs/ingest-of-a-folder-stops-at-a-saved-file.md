# ingest-of-a-folder-stops-at-a-saved-file

**Found by** an independent test of [resends](../resend-by-receipt.md). `ingest` refused a folder with a new file, because of a remark in one that 5.0.0 had saved. No release had this bug.

**Cause.** The lenient reading was dropped if any exposure was new, and `--dry-run` lacked it.

**Fix.** The folder is then read leniently, and the files of its new exposures once more with every check. `--dry-run` takes the same path.

**Cost.** More readings, only after a refusal. A saved file that today's units cannot read at all still stops a folder that has new ones.

**Test.** `ResendingTest.inAFolderOnlyTheNewExposuresGetTheChecksOfNewOnes`.
