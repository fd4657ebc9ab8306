# vizier-two-positions

**Found by** an independent test of files. `_RAJ2000` beside `RA_ICRS` was refused, and so was `_RA.icrs` alone.

**Cause.** Only one pair of VizieR's names had an order.

**Fix.** All of them have. `RA_ICRS` goes before `RAJ2000`, which for Gaia is computed back to the year 2000.

**Test.** `MeaningTest`.
