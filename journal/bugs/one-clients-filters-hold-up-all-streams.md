# One client's filters held up every live stream

`one-clients-filters-hold-up-all-streams`. **Fixed. Found by** an independent test of the limits.

**How it showed.** One client opened 3,000 streams, each with 24 short lists that had a key of every row. Another client's plain stream then waited 29 to 62 s for an exposure, and not one.

**The cause.** The shared sift was bounded by an estimate, made as a filter entered the index. A list counted as nothing there, since its keys usually find few rows. Every live stream waits for the sift.

**The fix.** The sift counts the work that it really does, with three bounds.

| work | bound | past it |
| --- | --- | --- |
| testing rows | 8,192 steps a row for all, and then an equal share of that for each filter. A test is charged before it runs | that filter scans the sheet alone, in its client's share |
| following the table of keys | 512 links a row for all, and then an equal share for each probe | that probe's checks are tested as if they had no keys, at their filters' charge |
| anything that steps understate, such as 500 cones in one place | 0.1 ms a row by the clock, and at least 0.2 s | every filter that needs more work scans alone |

The clock alone would have been simpler. But it cannot tell whose work it was, so one stranger would have sent everybody's filters to scan alone. Steps also keep the simulation repeatable.

The plain reader now waits 2.1 and 0.4 s, against 0.2 to 0.6 s alone, on three cores that a build shared.

**What it costs.** Under such a flood, an honest filter that needs more than its share scans alone too. A pause of the whole process in mid-sift does that to all filters, for one sheet.

**Tests.** `FilterIndexTest.aCrowdOfListsIsLeftToItselfAndPlainFiltersAreNot`, and `whateverASiftKeepsIsRightHoweverManyItGivesUpAndWhenever`.
