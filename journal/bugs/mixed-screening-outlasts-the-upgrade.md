# mixed-screening-outlasts-the-upgrade

**Found by** an independent test of the upgrade from 4.0.0. A replay of 40 exposures with `log10(flux) IS NULL` should give 1,645 alerts. Nodes of 4.1 gave 626 and 1,176 in the mixed cluster, and the same just after the last node's upgrade.

**Cause.** Replicas [screen past alerts](../screening-the-past.md) by their own reading of the filter, and to 4.0.0 `log10(0)` is not null. A node asked them as soon as all had release 4. The short answer presumably lasted in its cache of screened listings.

**Fix.** A node asks for screening only once the map has `FeatureLevel.RECOVERY`. Until then it lists every alert and runs the filter itself.

**Cost.** While the releases are mixed, a narrow replay on an upgraded node costs what it did before screening. By that entry's measurements, that is 5 to 6 core-µs a row instead of about 0.5, and 64 at a cold start.

**Beyond this fix.** A node of 4.0.0 still asks, and upgraded replicas leave out what only its reading selects: it gave 1,019 of 1,645 for `log10(flux) < 0`. That ends with its upgrade, and the manual says to read from an upgraded node.
Upgraded replicas could screen by the earlier reading for it. That has not been tried.

**Test.** `ScreenedReplaysTest.nothingIsScreenedUntilTheLastNodeOfAnEarlierReleaseHasGone`, which saw 110 requests to screen at the level of 4.0 before the fix. In a rerun of the finder's script, upgraded nodes gave 1,645 at every step.
