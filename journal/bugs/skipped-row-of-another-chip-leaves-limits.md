# skipped-row-of-another-chip-leaves-limits

**Found by** an independent test of uploads. A skipped row that named chip 1, in chip 0's part, left a false limit on chip 1.

**Cause.** Only the part's chip was noted as having lost a row.

**Fix.** Both chips lose their coverage. The row still counts towards the part's chip, or later rows would get other numbers. What 3.0.0 saved of the same body is still a repeat.

**Test.** `CoverageUploadTest`.
