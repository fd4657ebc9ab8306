# A client that holds offsets as doubles skipped alerts at each restart

`javascript-client-commits-past-the-end`. **Found by** an independent test of Kafka's clients.

**How it showed.** A consumer that commits `Number(offset) + 1` missed 81 of 8,000 alerts over three clean restarts, with no error.

**Open in part:** groups are safe, but not a program that keeps a high offset of 5.0.0 by itself. `KafkaConsumersTest.aProgramThatKeepsAHighOffsetAsADoubleSkipsNothing` shows that.

**Cause.** Offsets were near 2.7e17, where doubles lie 32 apart. Half of the commits were rounded up, and a fetch there waited or began too late.

**Fix.** Under [the new rule](../kafka-offsets-without-a-clock.md) new topics, and new forks of low ones, stay below 2^53. The high offsets of 5.0.0 keep their meaning. A commit among them that equals a double, or a double's shortest digits, is handed back as the lowest offset that rounds to it.

**Cost.** In those topics about one exact commit in 16 looks rounded, and repeats up to 32 alerts. Both figures follow the spacing of doubles. A program that stores such an offset as a double by itself, and seeks to it once more alerts have come, can still miss up to 16: see the rule's last part.

**A second reader's attempt,** on paper. An exact program and a rounding one send the same fetch, and only the second is owed the records before it. Clients drop those unless the fetch is first refused. A refusal can now lead both `earliest` and `latest` to any offset, [as for forgotten groups](stand-in-stops-librdkafkas-commits.md), so that would repeat at most 32 alerts.
But it would meet every exact client whose position happens to be a double, at each new connection. Those that reset nothing would stop, and one under `latest` whose connection broke just then would skip to the end. That trades a few alerts of a faulty program for all the backlog of a sound one. Refusing only clients that name JavaScript would miss doubles in JSON and in other languages, and we cannot run those clients.

**Test.** `KafkaConsumersTest.aGroupThatRoundsTheHighOffsetsOfReleaseFiveSkipsNothing`, and `TopicOffsetsModelTest.underARightClockEachRestoreOfAnyBackupJumpsHigherAndADoubleHoldsEveryOffset`. The real JavaScript client was not run, only its arithmetic.
