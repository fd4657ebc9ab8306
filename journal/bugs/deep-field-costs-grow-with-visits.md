# deep-field-costs-grow-with-visits

**Open, and much smaller. Found by** an independent check of [deep fields](../deep-fields.md#steady-stars). After a start, the first exposure of a field with 6,000 visits and 3,000 steady stars took 12 s on three cores, and 49 s at `memory-mib=1024`.

**Cause.** A star that every chip which held it detected has no upper limit. Showing that takes a test of each visit in which it fell between chips. The visits' maps did not fit the cache, so each star read them and made them again.

**Fix.** [A visit is kept as a pose of the camera](../last-limit-marks.md), in 200 bytes, so all stars read it once between them. The search alone went from 31 core-seconds to 4 at 1024, about what it takes at 4096.
An object whose state is kept looks only at the visits since its last alert.

**Across starts.** What a long search found, a range of visits that are no limits of the object, is now stored beside the gaps with the digest of its history. That is done in the background, at most every 16 exposures.
A search after a start then tests only the latest visits: in the test, under 10 reads for over 1,380. Storing the owners' marks lost, since only hot objects have one, and a withdrawal can void it. It was not timed on a real node.

**What stays.** A node's cache holds 44,000 such ranges at the default memory. The twelve newest lists of visits are still beyond the budget, at 300 bytes a visit; the collector drops them before the heap runs out.
The first search that a node ever makes for an object, as after a load or a change of owner, still costs a test for each visit that missed it. A camera that warps by over 5 arcsec gets no poses, and a node holds 130,000 at the default memory. Past either, the old cost returns. 

**Test.** `CoverageIndexTest.afterAStartSteadyStarsTogetherReadEachVisitAboutOnceAndWithMarksNoOldOne`. `GapFilesTest.aSteadyStarIsNotSearchedAgainAfterAStartUnlessTheHistoryIsAnother`. For a first search, `CoverageIndexTest.norForItsFirstAlertAfterAStart` is expected to fail.
