# Slow readers were neither late nor stalled

**Found by** an independent test of the operator's tools. Three steady readers of 30 to 100 kB/s were over 80 s late. In 44 of 60 scrapes none was in `skytile_streams_late` or `skytile_streams_stalled`,
while `subscribers list` called them stalled.

**Cause.** [An earlier fix](stalled-metric-runs-ahead-of-eviction.md) gave the count of stalled streams eviction's meaning of the word. The metrics of lag and the list kept the old one: any write that had waited 3 s.

**Fix.** All use eviction's meaning, and the other is gone.

**Cost.** Slow readers now count steadily towards `SkytileSubscribersLate`, as the runbook says.

**Test.** `SubscribersEndToEndTest.aSlowReaderEitherLagsOrIsStalled`.
