# What release 1 had loaded or restored did not always start

**Found by** an independent test of upgrades, whose script was not kept.

**Cause.** Release 1 places shards otherwise than today's code does, so its load or restore can lie on nodes that the first map does not name. The fix is that of [`raised-replicas-delete-a-load`](raised-replicas-delete-a-load.md). We did not run the failing case with release 1 itself before that fix, so the first report may have had a further cause.

**What we tried after it,** with release 1's own programs. Each gave all its alerts.

| filled by | then |
| --- | --- |
| release 1's load, five nodes, `replicas=1` | started with `replicas=2` |
| release 1's restore, five nodes in three zones, and one node | started as they were |
| today's restore of release 1's backup, four nodes, `replicas=1` | started with `replicas=3` |
| the same, into release 1's wiped folder | started as it was |

**Test.** `RestoreEndToEndTest.aLoadOfRelease1IsServedThoughTheMapNamesNoNodeThatHasIt`.
