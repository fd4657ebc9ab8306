# The guide's MirrorMaker stopped at the first alert over 1 MiB

**Found by** an independent test of Kafka's consumers, as `consumers/mirrormaker-stops-at-a-large-alert`.

**How it showed.** Its task died with `RecordTooLargeException`, and again after each restart.

**Cause.** Its producer and its target's topics both take about 1 MiB by default.

**Fix.** A topic states a `max.message.bytes` that holds the node's largest alert, which MirrorMaker gives its copy. The guide's file raises the producer's two sizes, which no source can set.

The script has the guide's old file written into it, so it still fails. Our copy adds the guide's two new lines, and changes nothing else. That copy passes, and on 5.0.0 fails at the broker's limit.

**Cost.** A hosted service that caps `max.message.bytes` may refuse to make such a topic, which must then be made by hand.

**A second reader** found the script's copy weaker than the script, since it changes the client's settings. It also found no fix in the product: the limit is that of MirrorMaker's own producer, towards the user's brokers, and an alert cannot be split.

**Test.** `WideGroupsTest.mirrorMakerIsToldOfASizeThatHoldsEveryAlert`. No test of ours runs MirrorMaker.
