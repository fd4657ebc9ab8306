# Kafka silent broker outlasts take over

**Open.** No fix has been tried, and there is no test.

**Found by** an independent test of Kafka: one silent broker can hold a new leader's Kafka alerts for over a minute. Read a stream if you cannot wait.

**Cause, and what to try.** Each try may pick the silent broker, and closing its producer blocks. Try closing it on another thread, and beginning at the last broker that answered.
