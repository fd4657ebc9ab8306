# After a restore, a program that chose its own start skipped the backup's alerts

`program-that-starts-itself-skips-after-a-restore`. **Found by** an independent test of Kafka's fixes, before their release.

**How it showed.** A new Java group under `latest` sought to the beginning wherever `committed` gave none. It got 16,000 of 20,000 alerts, with no error.

**Cause.** `committed` gave a stand-in, so the program did not seek, and its policy started it at the backup.

**Fix.** [Every such group is told the beginning](../commits-at-a-fork.md#why-the-stand-ins-lost). A first fix did that only for a group without members, and left the bug for a program that seeks when it is assigned its partitions.

**Cost.** For up to 90 days after a fork, a new group under `latest` reads the whole topic.

**Test.** `RestoredGroupsTest.aProgramThatSeeksToTheBeginningIfItHasNoCommitGetsEveryAlert`. The tests there that expected a `latest` group to start at the copy now expect exactly every alert, in order. `aGroupForWhichTheEndsWereCommittedStartsThere` has the manual's way to start at the end.
