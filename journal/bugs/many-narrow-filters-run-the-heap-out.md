# many-narrow-filters-run-the-heap-out

**Found by** an independent test of delivery. 1,400 live streams with thresholds of their own, on a deep field with 24 declared columns, ended a node of 512 MiB. 12,000 ended one of the default size.

**Cause.** A deal kept every distinct filter's pick until the whole sheet was dealt, so that equal filters could share one. With long histories a pick holds up to 512 heads. A queue takes only its allowance, but the deal's map held them all, outside any budget.

**Fix.** The seats are grouped by filter first, and one pick is alive at a time.

Three more things grew with the streams. They were only read:

- The rows that all filters pass in one sheet take up to 25 MB. The sheet's weight in its cache was capped, and fixed before a late sifting. `Siftings` now bounds them at half of the lane's cache, and a sheet that loses them runs its filters again.
  Giving the sheet its true weight lost: fewer would then fit than a convoy loads ahead, and they would push each other out before they were dealt.
- A screened listing of one exposure counted as one call, though it may hold every row. It now counts as a plain one does.
- An unfinished block that was dropped kept the ids of its alerts, about 60 KB for each Arrow stream. It now lets go of them.

**Cost.** A map of the seats for each deal. It was not timed.

**Test.** `LimitsTogetherEndToEndTest.nearlyAllStreamsHaveThresholdsOfTheirOwn`. The first case now serves all 1,400 streams, and the second all 12,000.
