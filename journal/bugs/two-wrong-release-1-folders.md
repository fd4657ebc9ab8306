# Two wrong folders of release 1 left five nodes waiting

**Found by** an independent reading of [the fix for one](one-wrong-folder-of-release-1-stops-five-nodes.md).

**How it showed.** With two nodes of another history, sound nodes read one or the other in every migration, and never passed.

**Cause.** Each migration did without only one suspect.

**Fix.** The search goes on to sets of suspects, smallest first, and adds only peers that a failed migration has read.

**Cost.** Up to 11 migrations for a sound node among five, where one wrong folder takes 5.

**Test.** `Release1ShardsTest.twoNodesWithAnotherHistoryStopAndTheOtherThreeServe`.
