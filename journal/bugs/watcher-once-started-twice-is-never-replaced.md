# watcher-once-started-twice-is-never-replaced

**Open. Found by** an independent test of [the fix for namesakes](live-watcher-replaces-its-namesake.md). A second watcher ran on the same folder for 12 s. Later the first was killed and restarted, and the next exposure that lacked a chip waited for it without end.

**Cause.** The mark of having run beside a namesake is never cleared.

**Untried,** for want of time. Clear it once the twin is given up. But a true namesake that comes back would then speak for the other again, so the two must be told apart first.

**Test.** `DeadlineSimulationTest.aNewRunSpeaksForOneWhoseTwinWasStoppedLongAgo` is expected to fail.
