# chip-without-a-table-counts-as-quiet

**Found by** an independent test of senders. A writer failed and sealed only its log. Its chip was saved as one that had detected nothing, and gave false limits.

**Cause.** The line `chip N` alone made a chip present.

**Fix.** A new exposure needs a table for each chip that a manifest names. A table of several chips stands for all of its manifest's. The watcher leaves a single such chip out, and `ingest` refuses it. An exposure that 5.0.0 saved so is still read as it was, for its resend.

**Cost.** None.

**Test.** `WayInModelEndToEndTest`, with `CHIP_HAS_NO_TABLE`.
