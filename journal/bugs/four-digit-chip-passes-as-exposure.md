# four-digit-chip-passes-as-exposure

**Found by** a second independent test of [the judge of wholeness](../wholeness.md). A sealed `dia_20270105T031500_0000.csv` with chip 0 was saved as the exposure.

**Cause.** A counter of four digits was taken to count exposures.

**Fix.** After a time of day or a long id, a counter may be the chip of a file with rows on only one. Without `--chips`, a file with no `chip` column [still passes](../wholeness.md#what-a-seal-has-to-mean).

**Test.** `WholenessTest.aLongCounterAfterATimeOfDayMayBeAChip`.
