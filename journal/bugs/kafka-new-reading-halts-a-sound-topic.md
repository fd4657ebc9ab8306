# A filter's new reading halted a topic that 4.0.0 had written rightly

**Found by** a reading of the fixes for 4.1.0, before its release. Under 4.0.0 a topic `log10(flux) IS NULL OR snr > 10` got two exposures with fluxes of 0. After the upgrade it halted, as lacking their alerts.

**Cause.** `log10(0)`, 0 to a negative power and the `mag` of a flux of 0 had become null, and the least long a value. Old records were compared with what the filter selects now.
`kafka-from` ended the check's halt. But the same miss in what a killed leader had left, or after a tombstone, was stored as a gap for good.

**Fix.** A position says up to which exposure an earlier release may have run the filter. That includes the time of a mixed cluster, whose replicas screen past alerts by their own reading.
In that span a topic is owed only what both readings select. `EarlierReading` supplies the old one, as three hooks in the compiler. The writer asks it only about an alert that it has missed.

It was held against 4.0.0's own classes on 15,073 random filters of extreme values. It agreed on all, and today's reading differed on 3,468.

A leader of 4.0.0 makes the opposite mistake, and stores a gap in what 4.1.0 wrote. So a gap that 4.0.0 has stored in a filtered topic is judged again, if no record past its position has expired.

| option that lost | why |
| --- | --- |
| Excuse every miss of a filter that names such a function | `mag < 19` is a common filter, and its true gaps would go unseen |
| Excuse every alert that meets such a value | `log10(nHistory)` meets one in each object's first alert |
| Keep the old reading for the topic's later alerts | A topic would differ from the stream with the same filter |

**Cost.** About 80 lines that describe an earlier release, and one more number in a position.

**Tests.** `EarlierReadingTest`. In `PastTest`: `anAlertThatOnlyThisReleaseSelectsIsNoGapInWhatRelease4Wrote`, `inThisReleasesRecordsSuchAnAlertIsOwedUnlessANodeOfRelease4HadAPart` and `aGapThatRelease4NotedInAFilteredTopicIsJudgedAgain`.
