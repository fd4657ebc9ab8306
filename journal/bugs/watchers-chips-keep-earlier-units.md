# watchers-chips-keep-earlier-units

**Found by** a reading of [the roll call](../roll-call.md), and then tried. A watcher's chip waited, `units` was stated anew, and a worker completed the exposure over HTTP. In 6 of 8 exposures the two chips' fluxes differed by 1,000.

**Cause.** The leader has all chips sent again when the units change. But a watcher converts its files itself, and its client repeated the same request, up to 2 s before the watcher noticed.

**Fix.** An offer names the units under which it was read. Under any others it gets a 503, until the watcher has read its files again.

**Cost.** A parameter of offers. Such an exposure waits for up to 2 s.

**Test.** `ChipManifestsEndToEndTest.chipsThatWereReadUnderEarlierUnitsJoinNoOthersUntilTheyAreReadAgain`.
