# watcher-judges-coverage-by-its-own-chips

**Found by** an independent test of the operator's tools. One of two watchers had two chips, and left the busier one out of its coverage, since its depth was unknown. It held the exposure for good, because 6 of its 11 detections lay outside. The exposure had 101.

**Cause.** The rule for a whole exposure was applied to a part.

**Fix.** A part's coverage is held only against the detections of the chips that it names. That still catches wrong corners and another exposure's file.
Leaving it all to the leader was my first plan. But the leader refuses every sender of a misfit, and workers that send over HTTP would give up sound chips.

**Cost.** A coverage that comes with a part may leave out most chips without `--partial-coverage`. One that names none of the sender's own chips is not checked.

**Test.** `ChipManifestsEndToEndTest.aPartsCoverageIsHeldOnlyAgainstTheChipsThatItNames`.
