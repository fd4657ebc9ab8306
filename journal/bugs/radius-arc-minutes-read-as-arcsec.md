# radius-arc-minutes-read-as-arcsec

**Found by** an independent test of [the spelt-out radius](radius-in-words-passed-over.md). `radius_arc_minutes` gave cones 60 times too small. In 3.0.0 so did `radiusArcMin`.

**Cause.** A name is matched without its separators, but its unit was looked for word by word, and `arc` and `min` were two.

**Fix.** They are joined first.

**Test.** `WatchlistReaderTest.anglesAreReadAsPeopleWriteThem`.
