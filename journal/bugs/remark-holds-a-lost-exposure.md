# remark-holds-a-lost-exposure

**Found** from a lead of an independent test of the watcher. A file that 4.0 had saved, with a remark that [is now refused](unit-in-free-prose-passed-over.md) such as `# ZP = 25`, could not be sent again after a restore. The watcher said that it was not what had been saved.

**Cause.** A lost exposure was read under today's rule for remarks.

**Fix.** The watcher reads it without that rule, and sends it only if it has the content that the log vouches for. Plain `ingest` names the remark, and takes the file with `--unit`.

**Cost.** None. A new exposure with the same remark is still refused.

**Test.** `ResendingTest.aRemarkThatAnEarlierReleasePassedOverHoldsOnlyNewExposures`.
