# Kafka waited for its counts after a promotion or a power cut

`kafka-waits-for-its-counts`. **Found by** [the last record of faults](../promises-of-release-5.md), and then shown by an independent record.

**How it showed.** Kafka's alerts came up to 151 s late, where 99% of those over HTTP came within 9 s. After a restart of all nodes, five topics lacked a new exposure for over 90 s, while `/readyz/kafka` said 200.

**Cause.** An offset is a count of all earlier alerts, so a node serves no new record until it has counted the past. It stored the last page only every five minutes, however many exposures that was. A mirror had no counts of the groups' topics at all.

**Fix.** The last page is also stored once 16 exposures and 5 s have passed, so a crash leaves little to replay at any pace. A mirror copies the pages of the groups' topics through the feed, by the same rule. Counting them there lost on paper, since every small mirror would run every group's filter.

A count that is 20 s behind now fails `/readyz/kafka` and shows in `problems`. A new topic's past does not, or any group could make all nodes unready.

**Cost.** During a backlog, a synced write of up to 64 KiB for each topic every 5 s. A mirror fetches and stores as much for each topic every five minutes, and the feed has one more route.

**Test.** `CountingTest.aBurstOfExposuresIsStoredSoonAfterItIsCounted`, and `MirrorTopicsEndToEndTest.itKeepsTheCountsOfTheSurveysOwnTopicsForAPromotion`.
