# deep-field-costs-grow-with-visits

**Fixed, last by [poses in a file](#poses-in-a-file). Found by** an independent check of [deep fields](../deep-fields.md#steady-stars). After a start, the first exposure of a field with 6,000 visits and 3,000 steady stars took 12 s on three cores, and 49 s at `memory-mib=1024`.

**Cause.** A star that every chip which held it detected has no upper limit. Showing that takes a test of each visit in which it fell between chips. The visits' maps did not fit the cache, so each star read them and made them again.

**Fix.** [A visit is kept as a pose of the camera](../last-limit-marks.md), in 200 bytes, so all stars read it once between them. The search alone went from 31 core-seconds to 4 at 1024, about what it takes at 4096.
An object whose state is kept looks only at the visits since its last alert.

**Across starts.** What a long search found, a range of visits that are no limits of the object, is now stored beside the gaps with the digest of its history. That is done in the background, at most every 16 exposures.
A search after a start then tests only the latest visits: in the test, under 10 reads for over 1,380. Storing the owners' marks lost, since only hot objects have one, and a withdrawal can void it. It was not timed on a real node.

**The lists of visits.** The twelve newest stayed whatever they weighed, at about 300 bytes for each visit of a field. Equal lists of its squares now share their arrays, and count once: in the test, over six lists take the memory of under three.
The field in hand may borrow from the maps, up to half of the cache, and past that lists are dropped. Dropping them at their old share lost, since each batch of a stare would then have sorted its visits again from 90,000 on, or 12,000 at the least memory. By the test's ratio, that now starts past about 700,000, or 85,000.

**What stays.** A node's cache holds 44,000 such ranges at the default memory.
The first search that a node ever makes for an object, as after a load or a change of owner, still costs a test for each visit that missed it. A camera that no smooth warp fits to within 5 arcsec gets no poses. It then has the old cost.
We did not bound that search. It must look at each such visit, unless something was stored beforehand. Stored poses would spare the reading but not the tests, and a first alert walks a history as long as the visits anyway, so they were not built.

**Test.** `VisitListsTest`. `CoverageIndexTest.afterAStartSteadyStarsTogetherReadEachVisitAboutOnceAndWithMarksNoOldOne`. `GapFilesTest.aSteadyStarIsNotSearchedAgainAfterAStartUnlessTheHistoryIsAnother`.

## A camera that warps

A second reader asked whether this can still break the minute, and it could. One node on two cores loaded 20,000 visits of a field, whose camera of 196 chips turned, dithered, and warped by up to 15 arcsec, differently each time.
It had 1,000 stars that were detected whenever they lay on a chip. The next exposure had 899 alerts, of 659 MB in all. Each row is one run.

| build | `memory-mib` | the first exposure's wait, s | its core-seconds | the third's wait, s | the most resident MiB |
| --- | --- | --- | --- | --- | --- |
| before | 1024 | 147 | 275 | 8.7 | 880 |
| after | 1024 | 15 | 25 | 7.6 | 886 |
| after | 512 | over 130 | over 218 | not run | 507 |

**Fix.** A pose that is over 1 arcsec out also gets a cubic warp, in 120 bytes, if that halves its error. The error is still measured at every corner, and a bound on the bending of the edges is added, so no answer rests on the fit. All three exposures had the same checksums before and after.
The first now costs about twice what its histories cost anyway.

**What lost.** These were argued through and not built. A wider tolerance rules out too little of a gap of 40 arcsec. A shift for each chip takes 400 bytes, and leaves the error within a chip.

**What that left.** At the least memory the minute was broken. By arithmetic such a node holds 8,000 poses with warps, or 13,000 without, and one of 1024 MiB holds 19,000 or 30,000. We take that for the cause, but had no time to profile it.

**Tests.** The seeded `ChipPatternTest.soDoesThatOfACameraThatIsSmoothlyBentByTensOfArcsec`. It still passed with the bound left out, since the corners' error hid that, so `WarpTest` checks the bound itself.

## Poses in a file

**Fix.** Once the poses' memory is full, they also go to an unnamed sparse file, in which an exposure's id gives its slot (`PoseFile`). A search that misses in memory reads 145 bytes there, and not the visit's chips. Each slot has its id and a checksum, so a failed, torn or damaged one only costs the old read.

One node on four cores took 20,000 visits of such a camera, with 400 steady stars, and was started again. Each row is one run, of light alerts, whose bytes were the same in all.

| build | `memory-mib` | the first exposure's wait, s | its core-seconds | the second's wait, s |
| --- | --- | --- | --- | --- |
| before | 512 | 27.9 | 90 | 3.3 |
| after | 512 | 3.4 | 12 | 0.2 |
| after | 4096 | 2.7 | 10 | 0.2 |

So the supposed cause was the real one, and the least memory now does about as well as the default.

**What lost.** These were counted and not built. Letting poses borrow the maps' memory moves the cliff by a factor of three, and packing them in half floats by two more. Poses that outlast the process would need their pattern and a digest of the history stored too.

**Cost.** 145 bytes of disk for each pose, or a block of the file system where ids are far apart, and at most 640 MB. A node whose poses all fit opens no file.

**What stays.** After a start, a node reads once each visit that missed a star whose search was not stored. That grows with the visits, as the star's history does: the 10 core-seconds above are for both. No search can read fewer, since any visit that it left unread might have had a chip on the star.

**Tests.** `PoseFileTest`. `CoverageIndexTest.soDoTheyWithMoreVisitsThanThereIsRoomForPoses` was expected to fail. Its index now has a shelf, as a node's has, and it has a second case with a sixth of the memory. `ChipPatternTest` checks poses that were written and read back.
`norForItsFirstAlertAfterAStart` allowed 200 reads to an index that had stored nothing and never seen a chip, for a star that over 400 visits had missed, which no right search can meet. `aFirstAlertReadsEachVisitThatMissedTheStarOnceAndFewOthers` replaces it, and allows 200 reads beyond those visits.
