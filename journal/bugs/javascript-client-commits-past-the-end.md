# A client that holds offsets as doubles skipped alerts at each restart

`javascript-client-commits-past-the-end`. **Found by** an independent test of Kafka's clients.

**How it showed.** A consumer that commits `Number(offset) + 1` missed 81 of 8,000 alerts over three clean restarts, with no error.

**Open in part:** groups are safe, and so is any program on Confluent's JavaScript client. One on another client that keeps a high offset of 5.0.0 as a double is not. `KafkaConsumersTest.aProgramThatKeepsAHighOffsetAsADoubleSkipsNothing` shows that.

**Cause.** Offsets were near 2.7e17, where doubles lie 32 apart. Half of the commits were rounded up, and a fetch there waited or began too late.

**Fix.** Under [the new rule](../kafka-offsets-without-a-clock.md) new topics, and new forks of low ones, stay below 2^53. The high offsets of 5.0.0 keep their meaning. A commit among them that equals a double, or a double's shortest digits, is handed back as the lowest offset that rounds to it.

**Cost.** In those topics about one exact commit in 16 looks rounded, and repeats up to 32 alerts. Both figures follow the spacing of doubles. A program that stores such an offset as a double by itself, and seeks to it once more alerts have come, can still miss up to 16: see the rule's last part.

**A second reader's attempt.** An exact program and a rounding one send the same fetch, and only the second is owed the records before it. Clients drop those unless the fetch is first refused. A refusal can lead both `earliest` and `latest` to any offset, [as for forgotten groups](stand-in-stops-librdkafkas-commits.md).

Commit 286b94fd refused every fetch at a double to which its connection had not led the client. The rounding program then skipped nothing. But an exact one that resets nothing stopped at 4 offsets of 70. With eight partitions that is about two restarts in five, for programs that were sound.

So the refusal stays only for a client that names itself `confluent-kafka-javascript`, in which every seek passes through a double. It gets up to 32 alerts again. `node-rdkafka` sends only librdkafka's name, and cannot be told from kcat.

**Test.** `KafkaConsumersTest.aGroupThatRoundsTheHighOffsetsOfReleaseFiveSkipsNothing`, and `TopicOffsetsModelTest.underARightClockEachRestoreOfAnyBackupJumpsHigherAndADoubleHoldsEveryOffset`. For seeks, `javaScriptsClientGetsAllThatTheOffsetOfItsSeekCanHaveMeant` and `anExactProgramThatResetsNothingResumesAtEveryHighOffset`. The real JavaScript client was not run, only its arithmetic, and librdkafka under the name in its source.
