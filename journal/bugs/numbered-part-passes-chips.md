# numbered-part-passes-chips

**Found by** an independent test of `ingest`. A lone `e2/2.csv` or `e2_02.csv` with some of the chips was saved as the whole exposure, and so was `bravo/1.csv`.

**Cause.** A name that ended in the id, or in any counter outside a folder named for the id, was [taken for a whole exposure](lone-chip-file-passes-chips.md). A part's number can equal the id, and an exposure's folder can have a name or a time.
A sweep over 19 ways to name parts, with and without columns for the id and the chip, showed the kinds.

**Fix.** `LoneFiles.isNumberedPart` is asked first. A number counts parts if it is alone in an exposure's folder, follows the exposure's own number, or has the same place as in another exposure of the run that came in numbered parts.
Under `--chips`, a numbered file with no chip column is in doubt too. The rule reads only paths, so `--chips` still needs no alerts from the cluster.

**Cost.** A whole exposure with such a name, and over a tenth of its chips quiet, needs `--chips any`.

**What remains.** Alone in a run, `bravo/1.csv` with a chip column and several chips is named just as the first of a night's whole exposures is, and passes. That is part of [an open bug](first-exposure-lacks-chips-unseen.md).

**Test.** `FilesTest.aLoneNumberedPartIsHeldToTheChipsOfAnExposureThatIsNumberedAlike`, `aNumberedPartThatComesAloneIsHeldToTheChips` and `aLoneFileOfSomeChipsIsHeldToTheChips`; `WatcherTest.aLooseFileThatMayBeAPartWaitsForTheOtherChips`.
