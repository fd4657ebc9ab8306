# A remark in a saved entry stopped the queue

**Found by** an independent test of the watcher, before the release. Release 4.0 had saved a file with `# MAGZP = 26.3`. After the upgrade, a start without a log or a new copy of the night held the queue there.

**Cause.** [The earlier fix](remark-holds-a-lost-exposure.md) passed over remarks only to send a lost exposure again.

**Fix.** So does the watcher when it compares an entry with the cluster, learns from a saved one, or looks for an exposure's other parts. None of these sends a new exposure.

**Cost.** None. A new exposure with that remark is still refused, and so is a saved one that is given to plain `ingest`.

**Test.** `ResendingTest.aRemarkInASavedEntryHoldsNothingWhenThatIsComparedAgain`.
