# kafka-copied-mirror-folder-repeats-alerts

**Open. Found by** an independent test that seeded a second mirror with `cp -a`, and gave both the same brokers. With no failure, 120,000 alerts were repeated once or more. The manual asks for a folder that is empty at first.

**Cause.** The publisher's id is in the folder's label. So each mirror takes the other's positions for its own, and fences it as it would its own earlier process.

**Why it stays.** We weighed two fixes, and tried neither. An id from the path or the machine does not tell a cloned machine apart, and would change under a moved mirror. A new id at each start would make every restart a take-over, with its wait of 20 s. Both would break permissions that name the transactional id.

**Test.** `DataFolderTest.aCopyOfAMirrorsFolderIsAnotherMirror` is expected to fail.
