# seal-omits-small-raft

**Found by** an independent test of [the new judge of wholeness](../wholeness.md). A sealed folder that lacked its one raft of 8 chips, among rafts of 16, was saved short.

**Cause.** Fewer absent chips than any present raft has were taken for quiet ones.

**Fix.** That rule is gone. Rafts may lack chips only if an earlier exposure with as many files had them all.

**Test.** `WholenessTest.aSealedFolderWithAsManyRaftsAsAClearOneMayHaveQuietChips`.
