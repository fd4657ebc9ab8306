# chip-repeated-before-its-decision-refused

**Found by** an independent tester, who repeated a chip just after its 201. Of 400 such repeats, 11 got 409, "already saved, with other content". With a receipt they got 503.
That is what a worker sends when a failover has lost its answer, so it would have been told that a saved chip was refused. In a backlog of decisions, every repeat would have been.

**Cause.** `ChipService` looked for the saved exposure in the register's view, which has only decided ones. Finding none, it put a blank stand-in to the ledger, which differed from what was saved.

**Fix.** An exposure that is not decided yet is taken from the ledger itself.

**Test.** `ChipsEndToEndTest.aChipIsARepeatFromTheMomentThatItsExposureIsSaved`.
