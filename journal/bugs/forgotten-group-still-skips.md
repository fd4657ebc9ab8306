# A group that a restore forgot still skipped in three ways

`forgotten-group-still-skips`. **Found by** a reading of what [the design](../commits-at-a-fork.md) had left, before its release.

**How it showed.** On three restored nodes, groups with no commit were owed 600 alerts under `latest`. librdkafka got none if it assigned its own partitions, and none if its connections were reset as it asked for the end. kafka-python got all 1,800 of the topic. By the code, any group also skipped if it came back after three days.

| cause | fix |
| --- | --- |
| Only the connection that refused an offset knew which end to name | Every live node hears of the refusal before the client does, and knows that client by its address and id |
| Only a group with members got a stand-in | One without is told the beginning. Tools that list a group's commits still see none |
| The doubt ended after three days | It lasts as long as an unused group is kept: 90 days for a login, and 7 without one. By then a group that had been copied could have gone too |
| kafka-python names its software only to the first node that it asks | It is known by the start of its usual client id |

The first also mends a consumer whose offset lay past the end.

Clients on one machine may share an id, as librdkafka's do. Each is told the lowest of their ends, and its next fetch settles the highest, so none skips. One that asks for the start and then the end is only looking, and gets the true end.

**Not chosen.** We first gave a group without members a stand-in too. An independent test then showed `program-that-starts-itself-skips-after-a-restore`: a program that seeks to the beginning if it has no commit got 16,000 of 20,000 alerts. So a new `assign` under `latest` now reads the whole topic. Keeping refusals in the log would outlast a restart of all nodes, and would let any stranger's fetch write there.

**Cost.** A new request among nodes, for which a refusal waits up to 1 s. Nodes of 5.0.0 decline it. Each node keeps up to 32,768 refusals for 30 minutes, in which a client that looks the same, and asks only for the end, may be told the earlier one.
A new group under `latest` may now start up to 90 days back. A member whose program chooses its own start when `committed` gives none starts by `auto.offset.reset`, and under `latest` so skips what came before the copy.

**Since then** [the stand-ins have gone](../commits-at-a-fork.md#why-the-stand-ins-lost). Every forgotten group is told the beginning and is never refused, which ends this bug. The shared refusals stay for an offset past the end, where [a part is open](refused-consumer-is-told-a-wrong-end.md).

**Test.** In `RestoredGroupsTest`, `aConsumerWhoseNodeDiesAfterTheRefusalSkipsNothing` and `aForgottenGroupThatAssignsItsOwnPartitionsGetsEveryAlert`. Also `RefusalsTest`, and `CommitCopyTest` for the hours. `whoeverOnlyLooksSeesNoCommitAndTheTrueEnd` demanded that a consumer without members see no commit, which was the second cause, and now asks that of a tool.
The run on real nodes then gave 600 in each case, while `assign` still had a stand-in, also to a kafka-python whose node was killed at its refusal.
