# A chain of decisions outlives the overlay

**Found by** a reading of [matching at the owners](../matching-at-owners.md), before its release. In the simulation, an exposure waited 11 s on a sound cluster.

**Cause.** An upload's rows reached the leader and were matched, but it was saved only by a resend 40 s later. The owners had dropped what it adds after 30 s. The leader still built the next exposure on it, and every owner waited for an entry that would never come.
A decision that takes half a minute to cross a narrow link would do the same.

**Fix.** Nothing is begun behind an exposure that has waited 15 s for its commit. The next one starts a new chain, from the shards.

**Test.** `SharedMatchingTest.anUploadThatIsSavedLongAfterItsRowsCameHoldsUpNoOther`.
