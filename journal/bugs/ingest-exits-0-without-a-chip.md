# ingest-exits-0-without-a-chip

**Found by** an independent test of senders. `ingest` was given a chip that its exposure had been saved without, left it out, and exited with 0.

**Cause.** A repeat takes the saved exposure's missing chips for its own, so that it can be compared. That gave only a note.

**Fix.** `ingest` saves all that it can, and then fails if a chip or a coverage was left out.

**Cost.** A script that runs `ingest` over a whole inbox now gets status 1 until the late files are set aside.

**Test.** `WatcherTest.plainIngestFailsIfItLeavesOutWhatItIsGiven`. `ChipDeadlineEndToEndTest` and `IngestEndToEndTest` had asserted status 0 for such a run, which the corrected contract forbids. They now assert the same output, and status 1.
