# restore-silences-promise-alarm

**Found by** an independent test of the operator's tools, from a lead in the list of known bugs.

**Cause.** The survey's totals come from the log, so a restore lowers them. Prometheus takes any fall for a restart from zero, and `increase()` then adds the whole total. For an hour that hid `SkytilePromiseBroken`, or raised it for late alerts of long ago.

**Fix.** The rule sums each minute's rise over the last sample before it, and counts a fall as nothing. The last sample may be an hour old, so alerts that are late just after an outage still count.

**Cost.** The alarm may come a minute later.

**Test.** Two cases in `alarms-test.yml`, which both failed before.
