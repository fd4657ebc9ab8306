# rounded-commit-holds-a-batch-job-for-ever

**Found by** an independent test of [the remedy for doubles](javascript-client-commits-past-the-end.md), before its release. In a topic of 5.0.0, twelve runs of 16 alerts each got only 32 different ones.

**Cause.** A commit that equals a double is handed back 16 lower, even to an exact client. A run that read no more than that committed the same value again.

**Fix.** The coordinator remembers how far each group has surely read in such a topic. That is its last exact commit, and one more for each new commit or new member's commit since then. So every run gets on by at least one alert, and soon leaves the double behind.

**Not chosen.** Taking a second commit of that value as exact would skip up to 15 alerts of a client that rounds. A client's name does not say whether the program around it rounds.

**Cost.** Up to 32,768 partitions in the coordinator's memory, which a new leader forgets. It assumes that a member which rounds reads a record before it commits. A consumer that assigns its partitions itself cannot be told from a tool, so it must still read more than half the spacing of doubles in a run.

**Test.** `KafkaConsumersTest.aJobThatReadsSixteenHighOffsetsInEachRunGetsOn`, and the seeded `SureOffsetsTest`.
