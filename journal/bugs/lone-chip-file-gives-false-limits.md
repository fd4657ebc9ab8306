# lone-chip-file-gives-false-limits

**Found by** sealing a camera of two chips after one had crashed. The only file passed for a table of the whole camera, so the dead chip's coverage gave limits.
A first fix heeded names such as `e7-chip0.csv`, and called `e7/cat_0.csv` a limit, since it cannot be told from a cloudy exposure. An independent reading objected that what is unclear must be refused.

**Fix.** A lone table with rows on one chip or none, whose coverage has other chips, needs [evidence that it is of the whole camera](../wholeness.md), or `--chips any`. Dropping the other chips' coverage instead would lose a cloudy exposure's true limits for good.

The same fault had a second form: a chip that was marked as `e7-chip3.csv.missing`, beside a table of several chips, still gave limits. That is refused too.

**Tests.** `WholenessTest.theOnlyChipThatIsLeftGivesNoFalseLimits` and `aChipThatIsMarkedBesideAFileOfSeveralGivesNoFalseLimits`, `SealTest.theOnlyChipThatIsLeftGivesNoLimitsForTheOthers`.
