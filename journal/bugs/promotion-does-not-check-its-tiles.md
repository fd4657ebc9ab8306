# A promotion did not check its tiles

`promotion-does-not-check-its-tiles`. **Found by** a comparison of the manual with its promises.

**How it showed.** A mirror with a flipped bit in a run was promoted. That cannot be undone, and the lone node has no replica to mend it from, though another mirror or a backup may have been sound.

**Cause.** It opened each shard, which checks only that its files are there and have their lengths.

**Fix.** Before it changes anything, it checks every byte as a copy does, and names the damaged file. `--despite-damage` goes on without the check.

**Cost.** A promotion reads all of `shards` once, on all cores. For a large survey that is minutes in place of seconds. We did not measure it.

**Test.** `PromotionStepsTest.aFlippedBitAnywhereInATileIsGivenUpOnlyAtTheOperatorsWord`.
