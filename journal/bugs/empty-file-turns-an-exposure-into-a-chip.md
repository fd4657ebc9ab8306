# empty-file-turns-an-exposure-into-a-chip

**Found by** an independent test of sending files. Beside a cloudy exposure's empty `e3.csv`, the rows of `e2.csv` became chip 2.

**Cause.** Any empty file in the folder was taken for another chip of its only exposure.

**Fix.** The names must be those of chips, or `--chips` or the folder's name must say so. A file that is named for its id is whole. What stays unclear is refused. A watched subfolder is always chips.

**Cost.** Such a file that 3.0.0 saved is a conflict if it is sent again.

**Test.** `FilesTest.anEmptyFileMakesAChipOnlyOfAFileThatIsNamedAsOne`.
