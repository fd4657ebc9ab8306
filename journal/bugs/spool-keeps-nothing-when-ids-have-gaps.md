# The spool keeps nothing when ids have gaps

`limits/spool-keeps-nothing-when-ids-have-gaps`. **Found by** an independent test of limits. With ids that rose by 1,000, the spool kept nothing for a reader that paused for ten exposures, where it otherwise keeps 216 MB. No alert was wrong: they were read from the store again.

**Cause.** `ReaderPositions` took a difference of ids for a number of exposures, so no reader ever seemed near a block.

**Fix.** Streams note the gaps that they come across (`IdGaps`), and distances skip those. Whoever has a block built has just come through the exposures before it. An id of which nothing is known counts as an exposure, so a reader that is far back is never taken for a near one.

**Cost.** At most 4,096 gaps are kept, and each question about demand takes 256 look-ups in them. Ids without gaps take none.

**Test.** `CatchingUpTest.theSpoolKeepsForLateReadersAloneWhateverGapsTheIdsHave`. Without the fix, 22 of 24 exposures are read again.
