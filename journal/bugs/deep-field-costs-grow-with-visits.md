# deep-field-costs-grow-with-visits

**Open, and much smaller. Found by** an independent check of [deep fields](../deep-fields.md#steady-stars). After a start, the first exposure of a field with 6,000 visits and 3,000 steady stars took 12 s on three cores, and 49 s at `memory-mib=1024`.

**Cause.** A star that every chip which held it detected has no upper limit. Showing that takes a test of each visit in which it fell between chips. The visits' maps did not fit the cache, so each star read them and made them again.

**Fix.** [A visit is kept as a pose of the camera](../last-limit-marks.md), in 200 bytes, so all stars read it once between them. The search alone went from 31 core-seconds to 4 at 1024, about what it takes at 4096.
An object whose state is kept looks only at the visits since its last alert.

**What stays.** An object with no state still costs a test for each visit that missed it. A camera that warps by over 5 arcsec gets no poses, and a node holds 130,000 at the default memory. Past either, the old cost returns. A checkpoint of each object's mark on disk would end it.

**Test.** `CoverageIndexTest.afterAStartSteadyStarsTogetherReadEachVisitAboutOnceAndWithMarksNoOldOne`. Its `norForItsFirstAlertAfterAStart` is expected to fail.
