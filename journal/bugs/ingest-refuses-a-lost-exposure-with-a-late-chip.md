# ingest-refuses-a-lost-exposure-with-a-late-chip

**Found by** an independent test of [the new judge of wholeness](../wholeness.md). After a restore, `ingest --sent-log` refused an exposure whose missing chip had since come.

**Cause.** It asked only the cluster which chips were given up, and that had lost the exposure.

**Fix.** It reads the watcher's choice from the log, and also leaves out the late file of a chip that is marked `.missing`. The log's hash must still match.

**Test.** `ChipDeadlineTest.afterALossPlainIngestLeavesOutALateChipByTheLog`.
