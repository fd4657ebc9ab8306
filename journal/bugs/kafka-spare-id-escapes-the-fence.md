# A spare transactional id escaped the fence

**Found by** an independent test that cut one link between brokers for 45 s. A mirror that started later doubled every alert.

**Cause.** A marker that waited for a follower looked like a transaction that is stuck for good, so the publisher took a spare id. The first id came free, and the mirror fenced only that. A writer did not read its own topics' positions.

**Fix.** [There are no transactions](../kafka-one-writer.md), and each writer follows the positions. A publisher of 3.1 is fenced under every id that the brokers list for it, also by a restored cluster.

**Test.** `TakeOverTest.aPublisherOfRelease3IsStoppedUnderAnyOfItsIds`.
