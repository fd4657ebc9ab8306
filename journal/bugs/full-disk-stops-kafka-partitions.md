# One follower's full disk stopped its Kafka partitions

`full-disk-stops-kafka-partitions`. **Found by** an independent record of faults.

**How it showed.** That node's partitions of `alerts` stopped at the 819th exposure. It kept them, and its `/readyz/kafka` said 200.

**Cause.** The counter wrote each full page of counts itself, and started over when that failed. Neither the node's report to the leader nor its readiness asked about counts.

**Fix.** Pages are held in memory, and one thread writes them when the disk lets it. Making and deleting their folders happens there too. A node whose count fails or stands still for 20 s gives up its partitions, is not ready for Kafka, and is named in `problems`. If all nodes fail at one topic, those that still report keep serving the others.

**Cost.** Up to 32 MiB of memory, after which the count fails. A node's report has one more field.

**Test.** `CountingTest.aDiskThatTakesNothingStopsNoCount` and `aCounterIsLateWhileItCatchesUpAndStuckOnceItStopsOrFails`, and the seeded `PageFolderTest`.
