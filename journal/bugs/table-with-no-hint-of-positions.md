# table-with-no-hint-of-positions

**Found by** the review of [the fix for further tables](second-table-dropped.md). A further table with positions in `col1` and `col2` is passed over.

**What was mended.** `lon` with `lat`, `alpha` with `delta`, and names such as `decMean` now count as hints.

**Why the rest stays.** Two columns of numbers with no known name, unit, frame or UCD have the same bytes whether they are positions or a quality table's figures. Any pair from 0 to 90 is a valid position. Refusing them all would refuse SExtractor's LDAC, VizieR's notes, and [quality tables that 3.0.0 read](ordinary-files-newly-refused.md).

**Test.** `WholeOrRefusedTest.aFurtherTableWithPositionsUnderAnyNamesIsRefused` is expected to fail.
