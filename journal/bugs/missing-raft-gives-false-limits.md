# missing-raft-gives-false-limits

**Found by** an independent test of [the new judge of wholeness](../wholeness.md). With rows in only one raft's file, a raft that was marked `.missing` gave limits.

**Cause.** One table of several chips counted as the whole camera, and the mark's number as a chip's.

**Fix.** Nothing shows which chips that raft has, so the exposure is refused until the coverage leaves out those without rows. Dropping them unasked would change the content of saved exposures. For that reason too, the chip with the raft's number still gives no limits.

**Test.** `WholenessTest.aMissingRaftGivesNoFalseLimitsWhereOnlyOneHasRows`.
