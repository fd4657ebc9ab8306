# seal-omits-crashed-half

**Found by** an independent test of [the new judge of wholeness](../wholeness.md). A folder that was sealed with only `half0.csv` was saved whole under `--chips`, with limits on the other half.

**Cause.** The folder's name or coverage vouched for any lone table of several chips.

**Fix.** It does so only if the table's own name has no short number and no word for a part. The cost is that a cloudy `e7/part-0.csv` waits until a clear one has gone alone.

**Test.** `WholenessTest.aSealedHalfOfTheCameraWaits`. `SealTest` had asserted that such a `part-0.csv` goes; that case moved here.
