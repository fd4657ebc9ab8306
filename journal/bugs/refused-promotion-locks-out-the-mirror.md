# A refused promotion locked the mirror's release out

**Found by** an independent reading of the code, and then shown on 4.0.0 by an independent test of promotion.

**How it showed.** `promote` refused an older release's mirror for a damaged shard, and told the operator to let it follow a node. But the folder had the new format's label by then, and `--dir` was taken.

**Cause.** The shards were first opened by the step that changes them.

**Fix.** The inspection that comes before any change opens each shard too, through a disk that only reads. A promotion therefore opens each shard twice.

**Test.** `PromotionStepsTest.aMirrorThatHasLostARunOrAPageStaysAMirror`, which now demands that no file has changed.
