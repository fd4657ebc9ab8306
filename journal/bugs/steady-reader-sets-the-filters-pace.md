# steady-reader-sets-the-filters-pace

**Found** by an independent reading, before the release of 4.0. One reader of the whole stream on a narrow link held other subscribers' filters to its own pace.
In the simulation a filter that took a tenth of 60,000 alerts needed 6.3 s in place of 0.1 s. On a busy real node the worst that was seen was 1.7 s in place of 1.0 s.

**Cause.** Filters stay just behind a whole stream, to take their alerts from its chunks. They waited at most 150 ms for it, but anew at each sheet, and a crowded exposure has many.

**Fix.** They also wait at most 2 s in all for one exposure. A shorter time would end the sharing where it pays: 20 fast whole readers and 280 filters take 1.9 s over a crowded exposure.

**Test.** `ConvoysTest.aReaderThatIsSlowButSteadyHoldsAFilterOnlyBriefly`.
