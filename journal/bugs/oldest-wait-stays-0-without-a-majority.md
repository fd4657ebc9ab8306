# The oldest wait stayed 0 when the majority went just after an acknowledgment

**Found by** an independent test of the metrics.

**How it showed.** A follower answered 201, the other two nodes died, and its metric stayed at 0. Its status even named the exposure before as the last saved.

**Cause.** It knew of a backlog only from the leader's answers to its heartbeats, and none came after the save.

**Fix.** A node remembers what it has acknowledged, and since when, until a leader's answer covers it. An answer to a heartbeat that was sent later clears it whatever it says, so an exposure that an operator has cut off does not wait for ever.

**Cost.** None.

**Test.** `HonestStatusTest.aNodeKeepsTimeForAnExposureThatItAcknowledgedJustBeforeTheOthersDied`.
