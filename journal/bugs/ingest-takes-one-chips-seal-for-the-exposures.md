# ingest-takes-one-chips-seal-for-the-exposures

**Found by** an independent test of feeding. With only chip 0 written and sealed, `ingest --chips 0-3` saved it as the exposure and exited with 0. The layouts included `2027010500001/0.csv`, `e3/detector=0/part-0.csv` and `e4/chip0/sources.csv`.

**Cause.** A seal skipped the check of chips unless the name matched a pattern for parts, and any folder's seal always did.

**Fix.** [One judge](../wholeness.md) holds every exposure to the list, whatever is sealed. That entry has the options and the cost. Without a list, those layouts are now held to the last exposures' chips.

**Tests.** `WholenessModelTest.ingestAndLoadTakeWholeVisitsOrNothing`, `FilesTest.unaskedTooOneChipsSealIsNotTheExposures`.

**Tests that were wrong.** `FilesTest` asserted that a seal, or a name such as `n2_0002.csv`, makes a file with half of `--chips` whole. A part can have the same name and rows. Those cases are now in
`noSealMakesWhatMayBeAPartWholeWhereChipsAreListed`, which demands the refusal, and that each still goes without a list and with `--chips any`. `aLoneFileThatIsNamedAsAnExposureIsNoChip` now gives no list.
