# lone-chip-file-gives-false-limits

**Found by** sealing a camera of two chips after one had crashed. The only file, `e7-chip0.csv`, had a column `chip`, so its name was not heeded and it passed for a table of the whole camera. The dead chip's coverage then gave limits.
A file that is named for the one chip that it holds now counts as that chip's, as it does beside others, or with no such column.

A lone file whose name does not say so, such as `e7/cat_0.csv`, cannot be told from a whole exposure with detections on one chip. Mark the other chips `.missing`, or leave them out of the coverage.

**Test.** `SealTest.theOnlyChipThatIsLeftGivesNoLimitsForTheOthers`.
