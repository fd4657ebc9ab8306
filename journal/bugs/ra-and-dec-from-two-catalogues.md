# ra-and-dec-from-two-catalogues

**Found by** an independent test of files. A joined table gave one catalogue's RA with another's Dec.

**Cause.** Each column was found by its own name.

**Fix.** `ColumnPairs` refuses a pair if either column has a likelier partner, by spelling, letter case and place. The same goes for a flux and its error, and for `--column` on one of the two. Choosing the likelier partner lost: it would be a guess, and would change saved files' content in silence.

**Test.** `MeaningTest.aJoinedTableGivesOneCataloguesPositionOrIsRefused`, which joins seeded pairs of namings.
