# named-exposures-merge

**Found by** an independent test of [the fix that passes over names](ordinary-files-newly-refused.md). Two FITS files with one time, and `EXPID` `MC_O_7` and `MC_O_8`, became one exposure in a dry run. `DETECTOR` `A` and `B` became one chip. 3.0.0 had refused both.

**Cause.** We meant to spare the keywords in small letters, which 3.0.0 had not read in FITS, and spared all.

**Fix.** A name under a plain FITS keyword is refused again. One under a long or lower-case keyword is still passed over, so two such files with exactly the same time and band count as one exposure.

**Test.** `MeaningTest.aKeywordThatIsANameIsNoIdOrChip`.
