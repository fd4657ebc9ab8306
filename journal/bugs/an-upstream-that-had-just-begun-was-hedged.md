# An upstream that had just begun was hedged

**Found by** `FeedSimulationTest`, after an unrelated change had moved the simulation's random draws: 1,764 slices crossed the link, where 1,728 are needed.

**Cause.** An upstream that has not begun gets 0.1 s. But that patience ended with its first byte, on any one connection. If it was 50 to 100 ms behind the others, and the timer fired within the few milliseconds before its other connections' first bytes, those counted as late and as stopped.

**Fix.** An upstream's slices get the usual 50 ms of slack from its own first byte, within the same 0.1 s.

**Cost.** None was seen. Of 20 seeds, four sent 6 to 36 slices twice, and now none does. No seed's longest wait grew.

**Test.** `FeedSimulationTest.anExposureCrossesTheLinkOnceAndWithoutARoundTrip`, unchanged.
