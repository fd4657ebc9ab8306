# unstamped-shards-of-another-radius-are-served

**Found by** an independent test that gave a node of release 1 the shards of a trial, which had the same exposures and another `match-radius-arcsec` or `tile-order`. They passed, and gave other alerts.

It is a part of [`format-1-shard-proved-by-counts`](format-1-shard-proved-by-counts.md). Such a shard records neither setting, and the hashes are of detections, not of the objects that they went to. Only deciding the whole survey again could tell. We did not try that at first, since we thought that it would cost more than [the audit that had to be cut short](upgrade-from-release-1-audits-for-quadratic-time.md).

**Fix.** [The migration](../release-1-migration.md) does decide it again, in one read of the shards.

**Tests.** In `MigrationTest`: `shardsOfAnotherRadiusAreFound` and `shardsOfAnotherTileOrderAreFound`.
