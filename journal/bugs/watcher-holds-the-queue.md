# watcher-holds-the-queue

**Found by** an independent reading of [an earlier fix](watcher-holds-at-a-half-tidied-entry.md). What was left of a saved entry still stopped the survey if it could not be read, or if a table was newer than its folder.

**Cause.** The log kept the folder's time, which does not move when a file in it is written. And the rest had to read as an exposure, which tables with no rows and dead links do not.

**Fix.** The log keeps the time of the entry's newest file. The rest is passed over if it holds no new exposure and none of it has been written since. A change of owner is no write.
A table that cannot be parsed still holds the queue, since it may be a new exposure's.

A stale file that rsync never replaces, a copied marker and a gap without `.skip` still wait for a person. Each may hide rows or an exposure that could not be added later.

**Test.** `ChipDeadlineTest.whateverIsLeftOfASavedEntryHoldsNothingUp`.

**A second reader** found no fix for the waits that stay. A stale file's right bytes are not there, a copied marker looks the same over whole and short files, and a gap looks like a late exposure.

## Under manifests

Markers and `.skip` files no longer steer the watcher, so the argument above is outdated. Two waits remain, and the contract demands both: only a sender's `previous` or the operator's `skip` may give up a whole exposure.

- A listed file does not have its manifest's bytes. The writer has said that they exist, and a copy that is stuck looks like one that is slow.
- The exposure before has no manifest, which looks like one that is late.

What could be mended was the way out. [`skip` did not free the watcher](skip-leaves-the-watcher-waiting.md), and [one chip of another band](one-faulty-file-loses-sound-chips.md) held all the others. A second reader found no fix within the contract for bytes that were never seen, or for a predecessor without a manifest. It did find a case that can be mended, `rewritten-table-holds-a-chip-already-sent`.
