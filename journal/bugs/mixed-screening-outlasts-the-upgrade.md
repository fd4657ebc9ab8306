# mixed-screening-outlasts-the-upgrade

**Found by** an independent test of the upgrade from 4.0.0. A replay of 40 exposures with `log10(flux) IS NULL` should give 1,645 alerts. Nodes of 4.1 gave 626 and 1,176 in the mixed cluster, and the same just after the last node's upgrade.

**Cause.** Replicas [screen past alerts](../screening-the-past.md) by their own reading of the filter, and to 4.0.0 `log10(0)` is not null. A node asked them as soon as all had release 4. The short answer presumably lasted in its cache of screened listings.

**Fix.** A node asks for screening only once the map has `FeatureLevel.RECOVERY`. Until then it lists every alert and runs the filter itself.

**Cost.** While the releases are mixed, a narrow replay on an upgraded node costs what it did before screening. By that entry's measurements, that is 5 to 6 core-µs a row instead of about 0.5, and 64 at a cold start.

**Test.** `ScreenedReplaysTest.nothingIsScreenedUntilTheLastNodeOfAnEarlierReleaseHasGone`, which saw 110 requests to screen at the level of 4.0 before the fix. In a rerun of the finder's script, upgraded nodes gave 1,645 at every step.

## The other direction

A node of 4.0.0 still asked, and upgraded replicas left out what only its reading selects: it gave 1,019 of 1,645 for `log10(flux) < 0`.

**Fix.** While the cluster lacks `FeatureLevel.RECOVERY`, only a node of 4.0.0 asks, so a replica then screens by `EarlierReading`, which [Kafka topics need](kafka-resend-reads-4.0-filters-anew.md) anyway. No message changes.
An upgraded node can hear of the level before the replica that it asks. So a replica whose own map lacks the level makes a quorum read, as other callers of `LedgerClient.allHave` do. A mirror screens only for itself, and has a map of its own.

| rejected, by reading 4.0.0's code | why |
| --- | --- |
| Leave nothing out, or list what either reading passes | The asker does run its filter again. But it lists a dropped sheet anew from any replica, names alerts by their places in it, and checks nothing. Old and upgraded replicas must therefore list the very same rows |
| Answer "gave up" | It has no way back to a plain listing. It shortens the span to one exposure, and asks again for ever |
| Refuse | Its replay would be cut for each shard that has only upgraded replicas |

**Cost.** Until the last node is upgraded, each screening by an upgraded replica takes a quorum read, and waits while there is no leader. The answers are as large as 4.0.0's own.

**Test.** `MixedScreeningTest`, whose three cases of an old asker failed before the fix. Its other three ask a replica that has not yet heard of the level.

On three real nodes and a mirror, we compared replays of eight filters with short ones, which are never screened, at each step of an upgrade from 4.0.0. All agreed, as did 257 that ran across the rise of the level.
With a build that had neither fix, old nodes gave 1,019 and then 469 of the 1,645.
