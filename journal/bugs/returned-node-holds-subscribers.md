# A node that has just returned holds subscribers

**Found by** cutting off the leader's site 4 s after another had come back from two minutes away. Uploads waited 3.9 s. The subscriber moved to the returned node, and got nothing for 12.9 s.

**Cause.** A node turns streams away once it lacks what it heard of 10 s ago. After an absence that clock starts late, so a node that was two minutes behind took the stream, and kept it waiting.

**Fix.** What a node first hears after a silence or a start is due in 2 s, if the others have published more since. Without that condition, a whole cluster that restarts would refuse streams while it replays its files.

**Test.** `NodeLagTest.aNodeThatReturnsToASurveyUnderWayHasTwoSecondsAndLaterTenAgain`.
