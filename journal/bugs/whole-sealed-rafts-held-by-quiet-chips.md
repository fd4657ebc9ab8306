# whole-sealed-rafts-held-by-quiet-chips

**Found by** an independent test of [the new judge of wholeness](../wholeness.md). A sealed folder with all 25 rafts stopped the queue for 8 quiet chips, and the message advised marking them dead. No release did that.

**Cause.** [The same rule](seal-omits-small-raft.md).

**Fix.** The count of files decides. Until one exposure has had all chips, such a folder still waits, and the message says to list the rafts' numbers.

**Test.** `WholenessTest.aSealedFolderWithAsManyRaftsAsAClearOneMayHaveQuietChips`.
