# known-unit-after-a-turn-passed-over

**Found by** an independent test of [the rule for remarks](unit-in-free-prose-passed-over.md). Under `# flux from SExtractor (ADU)`, `# flux at ZP=25` or `# log10 of the flux`, the default unit was used.

**Cause.** After a word such as "from", any word passed.

**Fix.** Round brackets, and one last word after a comma, must be understood there too. Words of arithmetic and known other units are never excused. A zero point other than 31.4 is a doubt even where no column is named.

**Cost.** An aside such as `(Brown et al.)` after a column's origin is refused. So is `calibrated against the stars of Gaia (mag)`, which a test read before.

**Test.** `UnitLinesTest.aRemarkOnABareColumnIsRefusedUnlessItIsUnderstood`.
