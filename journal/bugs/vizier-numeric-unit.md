# vizier-numeric-unit

**Found by** an independent test of files. The unit `10-15` of an unused column made the line of units a row.

**Cause.** Any cell that looked like a number did.

**Fix.** Only a number in a known column does. A row that is mistaken for units is still refused, for its unit.

**Test.** `MeaningTest.aUnitThatLooksLikeANumberIsNoRow`.
