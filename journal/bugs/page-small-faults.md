# page-small-faults

**Found by** an independent test of the page in a real browser. `date=2027-1-5` opened the day before in Berlin, a bad date kept the last verdict, zooming out gave "Invalid time value", and the focus went under a table's head.

**Cause.** The browser's lenient parser read the date. A failed choice left the last one on show. The zoom had no bound. Scrolling did not know of the sticky head.

**Fix.** The page reads dates itself, and clears the night at each new choice. Times are kept to those that an exposure may have. Scrolling leaves room for the head and the banner.

**Tests.** In `WebPageClaimsTest`: `aDateMeansOneNightInEveryZoneAndABadOneHasNoVerdict`, `zoomingOutStopsAtTheTimesThatAnExposureMayHave`, `theFocusStaysClearOfATablesHead`.
