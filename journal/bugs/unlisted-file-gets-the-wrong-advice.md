# unlisted-file-gets-the-wrong-advice

**Found by** an independent test of inputs. A table that its exposure's manifest did not list was refused with the advice to ingest the two separately, which would have lost it. (`inputs/unlisted-file-gets-the-wrong-advice`)

**Cause.** The manifest gave its tables an id, and the other had none. So they seemed to be two exposures.

**Fix.** A table without an id that has the time and band of a manifest's exposure is named as missing from that manifest.

**Cost.** None.

**Test.** `WatcherTest.plainIngestFailsIfItLeavesOutWhatItIsGiven`.
