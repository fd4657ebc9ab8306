# promise-alarm-misses-a-failed-scrape

**Found by** an independent reading of the rule against Prometheus's handling of stale series.

**Cause.** The rule sums each minute's rise. Since [the fix for restores](restore-silences-promise-alarm.md), the later value of each pair was a plain selector. A failed scrape on the whole minute left that step without
a value, and the next step's earlier value already held the rise. So the rise was never counted.

**Fix.** Both values are the last ones seen.

**The same kind elsewhere.** A failed scrape also restarts every rule's `for`, so a target that fails every few scrapes can hide a stopped Kafka for good. A window of 15 s around each gauge would bridge that, but would
break the rules for anyone who scrapes less often. `SkytileScrapesFailing` names such a target instead.

**Tests.** The last two cases of `alarms-test.yml`.
