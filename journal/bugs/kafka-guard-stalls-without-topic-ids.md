# The guard against gaps stopped all publishing to topics without ids

**Found by** an independent test of [that guard](../kafka-no-batch-after-a-gap.md), before its release. On Kafka 3.9 with `inter.broker.protocol.version=2.7`, only each partition's first batch was written.

**Cause.** From version 13 on, a fetch names a topic only by its id.

**Fix.** Without ids the guard asks in version 12, as Kafka's consumer does. It costs nothing.

**Test.** `GapGuardVersionTest`. The suite's brokers cannot speak that protocol, so it reads the request's bytes.
