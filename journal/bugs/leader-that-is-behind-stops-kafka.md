# A leader whose shards lagged stopped Kafka

**Found by** an independent test that gave the lead to a node with a nearly full disk.

**Cause.** Such a node cuts its streams, so that subscribers move to another. It cut the publisher's too, which cannot move.

**Fix.** The publisher's streams need only a node that is in touch, and read from the other replicas. Failing the duty lost: it costs an election, and the next leader may lag too.

**Test.** `LateReplicasTest.aSubscriberThatCannotMoveIsNotCutThen`.
