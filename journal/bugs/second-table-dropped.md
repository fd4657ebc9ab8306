# second-table-dropped

**Found by** an independent test of watchlists. A second table with `_RA.icrs` was left out, with a 200.

**Cause.** Only a file with no readable table was refused.

**Fix.** A table that is not read refuses the file if a name or a UCD suggests an RA. Positions under a name with no such hint are still passed over.

**Test.** `WholeOrRefusedTest`.
