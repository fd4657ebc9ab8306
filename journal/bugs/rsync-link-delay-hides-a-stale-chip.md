# rsync-link-delay-hides-a-stale-chip

**Found by** an independent test of the watcher. Over a link of 300 ms, an exposure was saved with 39,850 of 40,000 detections.

**Cause.** A table was doubted only if its copy was born before the marker was made. But rsync read it earlier than that, by the link's delay and its queues.

**Fix.** Any table that came before a marker with its old time is doubted, so no clocks are compared. A marker that the watcher saw being made under its own name, as by `cp -a`, is not rsync's and keeps the old rule.

**What lost.** A margin of some seconds: a link can stall for any time.

**Cost.** `rsync -a` of a subfolder and then of its marker leaves just what the bug leaves, so that exposure now waits for the next. Without `-a` on the marker, as in the guide's loop, it does not. `aMarkerThatIsCopiedAfterItsFinishedFolderCountsAtOnce` required the unsafe answer, and now copies the marker in that way and with `cp -a`.

**Test.** `RsyncTest.aMarkerDoesNotVouchForAChipThatWasOnItsWay`.
