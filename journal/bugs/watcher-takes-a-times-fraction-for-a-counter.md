# watcher-takes-a-times-fraction-for-a-counter

**Found by** an independent test of the watcher's new counters, which caused it. Names such as `2027-01-05T03:15:30.456.csv` stopped the queue at the second exposure.

**Cause.** A time ended before its fraction, and a number after a time is a counter.

**Fix.** A time of day takes its fraction. Five digits or more after a date and a dot are a time too.

**Test.** `WatcherTest.aTimeAfterADotIsNoCounter`.
