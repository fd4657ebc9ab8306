# A marker vouched for a chip that rsync had copied half written

**Found** by an independent test of the watcher. `rsync -a` ran again and again while a pipeline wrote in place. One run took half of a
chip, and the next brought the marker long before the rest. 39,850 of 40,000 detections were saved.

**Cause.** The marker speaks of the original. The watcher took it, with a file under each chip's name, for a word on the copy.

**Fix.** `Copies` doubts a copied marker if a table arrived before that marker was made, until rsync is seen to have been through the
subfolder. The guide has a way of copying that raises no doubt. See [what a copied marker proves](../copied-markers.md).

**Test.** `RsyncTest.aMarkerDoesNotVouchForAChipThatAnEarlierRunCopied` and `theGuidesWayIsSafeWhereverItIsInterrupted`.
