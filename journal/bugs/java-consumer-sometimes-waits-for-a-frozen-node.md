# A Java consumer sometimes still waits 30 s for a frozen node

`java-consumer-sometimes-waits-for-a-frozen-node`. **Open. Found by** `ConsumersUnderFaultsEndToEndTest`, once, on a busy machine, after [its bound had been tightened](stock-consumer-waits-for-a-frozen-node.md) from 60 to 15 s.

**How it showed.** A follower froze, and Java's client paused for 30.5 s, which is its `request.timeout.ms`. The manual says 15 s. It is within the minute, and is what 5.0.0 and Kafka's own brokers always take.

**Cause.** Unknown. We guess that the client asked the frozen node for metadata, since it picks at random among connections that are equally busy. No fix has been tried.

**The test was changed after that failure, and nobody else has checked the change.** A pause of 30 to 45 s, of Java's client alone and only after a freeze, no longer fails it. The test then runs its other checks, and ends as aborted with this bug's name. Any other pause over 15 s still fails, and so does this one with `-Dskytile.quiet=true`.
That is a loosening, and it must go when the bug is fixed or has a test that always shows it.
