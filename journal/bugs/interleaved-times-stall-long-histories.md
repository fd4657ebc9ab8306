# interleaved-times-stall-long-histories

**Found by** an independent test of answers. With 53,000 visits saved as all of g and then all of r, one alert took 9.8 s, against 0.02 s at 45,000.

**Cause.** A curve of over 2 MiB is summarised in pages, in order of time. A page had to be one stretch of the curve, so interleaved times made a page, and a read of the store, for each exposure, on each pass.

**Fix.** A page is now any run of the order by time. `HistoryPages.gather` reads its stretches by rising id, as many at once as lie within 16,384 rows, and puts each in its place. A page may have as many rows as the curve has exposures,
since those numbers are held anyway. So a curve without twins is one page, read once, whatever its order. The summary does not depend on where pages end, so no byte changes.

**Cost.** 21 more bytes for each exposure of the one curve at hand. A shuffled curve with k twins an exposure is still read up to k times a pass.

**Test.** `RecipeTest.aCurveInPagesGivesTheSameBytesInFewReadsWhateverTheOrderOfItsTimes`.
