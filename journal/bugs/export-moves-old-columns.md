# export-moves-old-columns

**Found** by exporting one cluster with 3.1.0 and with 4.0, before its release. In `objects`, `nNights` had the place of `firstMjd`, and `firstMjd` that of `lastMjd`.
A program that took columns by their places got other numbers, and no error.

**Cause.** The export took over the row of queries, whose columns had been put in order by their meaning.

**Fix.** The row begins with the six columns of release 3, in their order.

**Test.** `test_the_columns_of_release_3_keep_their_places`, for all three tables.
