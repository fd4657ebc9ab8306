# A topic of release 1 halted for good if the upgrade went through a restore

**Found by** an independent test of upgrades and restores.

**How it showed.** The topic was refused as another cluster's, and the only remedy was to delete it.

**Cause.** Release 1 stored no digest, so its position was accepted only by the cluster of the same id, and a restore takes a new one.

**Fix.** The restored cluster must have reached the position, and each partition's last committed alert must have the bytes of its own. Then it takes the topic, and stores a digest.
Comparing every record would be a proof, but takes as long as publishing them. A setting by which the operator vouches would check nothing.

**Cost.** It needs `Read` on the topic once. It is evidence and no proof: a history that differs only in exposures which none of those last alerts contains would pass.

**Test.** `OlderTopicEndToEndTest`.
