# A cluster of 4.0.0 halted every topic when it took over from an upgraded mirror

**Found by** an independent test of the rolling upgrade, before 4.1.0's release. The two shared `mag > 24`, with fluxes of 0. The mirror was upgraded first, as the manual says, and was killed within an exposure. The cluster took over, halted all topics, and advised deleting that one.

**Cause.** [The fix for an old leader](old-leader-halts-kafka-in-upgrade.md) asks the map for its feature level, and a mirror's map always has its own release's. So the mirror published by today's reading, and the cluster missed alerts that it selects.

**Fix.** The news names the cluster's level and its age, in a part that 4.0.0 skips. News without that part counts as a low level if it is from a node, and as none if it is from a mirror. A mirror publishes by either reading only while the highest level that it has heard is below 4.1's, and at most 15 s old.

It stores nothing. It publishes only while it is in touch with the cluster, and the news that puts it in touch has the level.

| Other way | Why not |
| --- | --- |
| Go by whether the last exposure's receipt has a checksum | A new mirror of an upgraded survey would publish the older exposures by either reading. A mirror of 4.0.0 also drops that mark |
| Keep the last level with no age | A mirror that is then fed only by one of 4.0.0 would never hear of the upgrade's end |
| Take all news of 4.0.0 for a low level | The same, even for a survey that began on 4.1 |

**Cost.** The news has two more numbers. While its cluster is not wholly upgraded, a mirror's filtered topic can have more alerts than its streams, and catches up more slowly, also on brokers of its own.

**Beyond this fix.** An upgraded mirror that follows only mirrors of 4.0.0 hears no level, so an old publisher that takes over from it can halt as before. The manual now has each mirror upgraded before those that follow it.

**Tests.** `MirrorInUpgradeTest`.
