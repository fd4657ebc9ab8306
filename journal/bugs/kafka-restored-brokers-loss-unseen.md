# Brokers that came back from a snapshot were called complete

**Found by** an independent test that put a copy of the brokers' folder back under a running node.

**Cause.** A lower end counted as a loss only under a higher leader's epoch, and the epochs went back with the snapshot.

**Fix.** Any short partition ends the writer, and the status then names no topic as complete until [it has been read](../kafka-one-writer.md).

**Test.** `TopicWatchTest.brokersThatReturnFromASnapshotAreNotCalledCompleteAndAreFilledAgain`.
