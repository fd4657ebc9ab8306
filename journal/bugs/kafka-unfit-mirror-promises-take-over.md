# Kafka unfit mirror promises take over

**Open.** No fix has been tried, and there is no test.

**Found by** an independent test of Kafka: a standby mirror without an upstream says that it will take over Kafka, but does not. Bring its upstream back.

**Cause, and what to try.** Probably it publishes only while fit, and keeps its last status. Try stating that it is unfit.
