# A new group of librdkafka could not commit in the days after a fork

`stand-in-stops-librdkafkas-commits`. **Found by** a rerun of the script `topic-misses-new-exposures-after-a-fork` on the merged fixes, twice in two runs. Its consumer read every alert, and its commit then failed with `_NO_OFFSET`. [The stand-in for forgotten groups](../commits-at-a-fork.md) had brought this in, and its tests only read.

**Cause.** librdkafka commits only an offset above the last that it was told. A stand-in lay past every end.

**The first fix** (71e5026c) told every client but Java's the beginning. That skipped nothing, but a new group under `latest` then read a whole old survey. Its test expected that, and so was weaker than the one before it.

**Fix.** A fork's range holds every rank, also those from before the fork. So the stand-in lies in the gap just below the newest range, and the group then reads in that range, wherever its policy starts it. Under `earliest` a control record leads it there from the topic's start. Every offset that it reads is above the stand-in.

| other option | why not |
| --- | --- |
| A stand-in below the topic's start | `alerts` begins at 0 in every survey from before 5.1, and those are the old ones |
| A lower leader epoch on the stand-in | Records have none, and clients would begin to validate offsets |
| librdkafka's own code for "so far before the end" | The end moves, and the fetch could land on a real alert |
| No commit, as in 5.0.0 | A forgotten group under `latest` skips in silence |

**Cost.** Only Java's client and librdkafka get a stand-in, known by the name that they send. Sarama, as we remember it, checks a commit against the ends before it fetches, and would go to the true end. So any other client still starts at the beginning. kafka-python 2.3.0 did so even with its name on the list, probably since it does not send that on each connection.
Alerts from before the fork reach such a group under the new timeline's offsets and header. If its connection breaks just after the refusal, a group of librdkafka under `earliest` reads the old range, and commits only once it is past the fork.

**Test.** `RestoredGroupsTest.aForgottenGroupOfLibrdkafkaGetsItsDueAndCanCommitFromItsFirstAlert` expects all since the copy again, and checks the commits. On real nodes, librdkafka 2.14.1 with both group protocols got its due under both policies, in a survey that 5.1 founded and in one from 5.0.0.
Two tests went with the code that they tested: that a stand-in near 2⁶³ survives a double, and that one of `notices` leads to its start. That topic now has none. [Both are back](rounded-stand-in-skips-exposures.md), and the first found a bug.

**Since then** [the stand-ins have gone](../commits-at-a-fork.md#why-the-stand-ins-lost), and every such group starts at the beginning. The test expects that, and still checks the commits.
