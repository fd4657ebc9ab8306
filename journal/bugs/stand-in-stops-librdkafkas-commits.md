# A new group of librdkafka could not commit in the days after a fork

**Found by** a rerun of the script `topic-misses-new-exposures-after-a-fork` on the merged fixes, twice in two runs. Its consumer read every alert, and its commit then failed with `_NO_OFFSET`. [The stand-in for forgotten groups](../commits-at-a-fork.md) had brought this in, and its tests only read.

**Cause.** librdkafka, as we know it, commits only an offset above the last that it was told. A stand-in lies past every end.

**Fix.** Only a client that calls itself Kafka's own for Java gets a stand-in. Any other is told the beginning, which skips nothing under either policy.

| option | why not |
| --- | --- |
| A low stand-in | A topic that begins at 0 has no room below it |
| A lower leader epoch on the stand-in | Records have none, and clients would begin to validate offsets |
| No commit, as in 5.0.0 | A forgotten group under `latest` skips in silence |
| Name librdkafka, and not Java | Its bindings give their own names |

**Cost.** For three days after a fork, a new group of such a client under `latest` reads the whole topic, unless its end is committed first. That is a poor outcome in an old survey, and a better one is still to be looked for.

**Test.** `RestoredGroupsTest.aForgottenGroupOfLibrdkafkaSkipsNothingWithNoSettingAndCanCommit` now also checks the commits. It expects the whole topic where it expected all since the copy, and nobody else has checked that change yet.
