# A leader of 4.0.0 filled a topic again without alerts that it had had, and 4.1 called it complete

**Closed in 5.0.0,** which [neither runs beside a node of 4.0 nor follows one](../oldest-release-served.md), so the scene cannot arise. A topic that suffered it under 4.1 stays as it is.

**Found by** an independent test of the rolling upgrade, before 4.1.0's release. The topic was `mag IS NULL`, with fluxes of 0. An upgraded node published exposures 3 to 6. Then a node of 4.0.0 led, and the brokers went back to exposure 4. After the upgrade the topic lacked 94 of its 172 alerts, and its `completeFrom` was 3.

**Cause.** The upgraded leader had sent [all that either reading selects](old-leader-halts-kafka-in-upgrade.md). Release 4.0.0 sends again by its own reading, and its position does not say so. The next upgraded leader recalled `completeFrom` from its own release's last position.

**Fix of the status.** A take-over from an earlier release's position moves a filtered topic's `completeFrom` past all that this position covers. The manual now says who fills by which reading.

**Why the alerts stay lost.** These ways were weighed, and none was built:

| Way | Why not |
| --- | --- |
| Send them once an upgraded node leads | Later alerts of their objects are in the topic by then, so they would be out of order |
| Publish only by the earlier reading until the upgrade ends, so that 4.0.0 sends the same again | A leader hears of the end a moment late, and would leave out alerts of later exposures that today's reading owes. That loss would need no fault of the brokers |
| Keep 4.0.0 from a topic that an upgraded node has written | Kafka would stop whenever an old node leads |

**A second reader's fix, untried.** The level's rise and the exposures are in one ledger, and a mirror's news carries both. So the reading could be chosen for each exposure before its digest is stored, advancing `inheritedThrough` while the level is low. 4.0.0 would then resend the same alerts, which should cure [the loss after compaction](compaction-forgets-upgraded-mirrors-alerts.md) too. Topics would keep the old reading until the upgrade ends. A surviving copy's `ends` should also fail `holds()` after a short refill.

**Cost.** `completeFrom` moves at each such take-over, also if nothing was lost or both readings of the filter agree. For a topic from before the upgrade it already lay within the upgrade.

**Tests.** In `CompleteFromTest`: `norOneOfAFilteredTopicThatRelease4MayHaveSentAgain` for the status. `EarlierClusterTest` shows the refusals.
