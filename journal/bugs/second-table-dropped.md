# second-table-dropped

**Found by** an independent test of watchlists. A second table with `_RA.icrs` was left out, with a 200.

**Cause.** Only a file with no readable table was refused.

**Fix.** `TableChoice` refuses the file if a table that is not read has rows, and a name, UCD or frame that suggests a position. Positions with no such hint are still passed over: refusing every other table would refuse SExtractor's LDAC and VizieR's notes.

**Wrong guesses.** The first attempt knew only names that begin with `ra`, took `RA1` in a watchlist for coverage, and checked nothing if the only table read was of coverage.

**Test.** `WholeOrRefusedTest` and `MeaningTest`.
