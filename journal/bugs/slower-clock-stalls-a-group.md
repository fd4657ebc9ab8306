# A group was not rebalanced after a leader with a fast clock

**Found by** an independent fault record, as `recorded/slower-clock-stalls-a-group`.

**How it showed.** Under the next leader, half of a group's partitions waited for as long as the old clock had been ahead.

**Cause.** Kafka stores the time of each assignment, and makes no new one until its own clock is a second past that. It does the same with the time at which it last matched a pattern.

**Fix.** `LoadedRecords` clears both times as a coordinator loads, and `ElapsingTime` keeps a clock that is set back from reaching one that runs.

**Test.** `WrongClocksTest.aGroupIsAssignedAtOnceThoughItsLastAssignmentLiesInTheFuture`.
