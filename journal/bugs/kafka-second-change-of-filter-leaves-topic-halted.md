# Only the first change of a filter applied to a refused alert

**Found by** an independent test of the publisher, before 4.1.0's release. An operator narrowed a filter to get past an alert that was too large, and got it right at the second try. The topic stayed halted.

**Cause.** The first change added two eras, one from the refused alert and one from the topic's last. The second replaced only the later one.

**Fix.** A change of a held topic's filter replaces every era from the refused alert on, also after a tombstone. It costs nothing.

**Test.** `PastTest.aChangedFilterLeavesOutARefusedAlertThoughAnotherPartitionHasALaterOne`, with two changes in vain.
