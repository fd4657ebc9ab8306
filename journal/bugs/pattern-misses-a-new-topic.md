# A pattern of the new protocol found a new topic ten minutes late

**Found by** an independent test of Kafka's consumers, as `consumers/pattern-misses-a-new-topic`.

**How it showed.** A consumer of `^ours-.*` had no alert of a new topic for 603 s.

**Cause.** Kafka matches a pattern again only if the image of the topics has a higher version, and ours was always 1.

**Fix.** Each image has the next version, and a stored match is loaded with version 0.

Kafka's source showed a second gap: nothing told a group that its topic was deleted, so members kept asking for it. Telling Kafka of a deletion drops the topic's commits. We first told it of a topic with no partitions, but its assignor then fails, and the member dies. Now one image names the topic once more, which marks its groups, and the next lacks it.

**Test.** `WideGroupsTest.aPatternFollowsTopicsThatComeAndGoAlsoUnderTheNextCoordinator`.
