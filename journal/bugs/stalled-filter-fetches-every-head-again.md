# stalled-filter-fetches-every-head-again

**Fixed.** **Found by** [a second reading](../second-reading-of-tests.md) of a test whose cache had been enlarged.

A filter's stored hits lie in the cache of sheets. Once they have left it, a reader that comes back has every head of those sheets fetched again, to find its own few: 26,400 heads in the test, where release 4 needed 13,200.
Release 4 kept each stalled reader's rows for it, within a bound. The alerts are right, and the heads come from the head log, so no history is walked.

**Fix.** A span remembers that it was sifted. A filter that finds its hits gone there sends the owners a screen, as a replay does, and they scan only the columns that it names.
It does not while eight streams need that span, since one sift then serves them all, nor where the spool has the span's alerts in files.

**What lost.** Keeping only the keys of the rows that have hits would save nothing where many filters together pass every row.

**Tests.** `ManyStreamsTest.soItIsOnceItsHitsHaveLeftTheCache`, which passes unchanged, and `aCrowdWhoseHitsHaveLeftTheCacheHasEachSheetLoadedOnceMore`.
