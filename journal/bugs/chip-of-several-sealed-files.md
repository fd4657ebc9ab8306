# chip-of-several-sealed-files

**Found by** a reading of [the judge of wholeness](../wholeness.md). Where each chip had several files, each with its own seal, the exposure was saved once every chip had its first.

**Cause.** A chip counted as soon as it had a row.

**Fix.** Under a list of chips, a chip with rows in several sealed files needs one seal of them all. So such a pipeline stops at its first exposure in which any chip has a second file, and is told to seal the folder.

**What stays.** An entry in which every chip has just its first sealed file is the very form that the manual calls whole.

**Test.** `WholenessTest.aChipOfSeveralFilesNeedsOneSealOfThem`.
