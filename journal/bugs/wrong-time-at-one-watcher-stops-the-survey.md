# wrong-time-at-one-watcher-stops-the-survey

**Found by** an independent test of the roll call. One watcher's only chip of an exposure was an hour off and was rightly left out. The next exposure then waited for ever.

**Cause.** The watcher took that chip for a sign that the count had begun again, and held the next exposure. Since the roll call, that holds every sender.

**Fix.** A manifest of only chips that the saved exposure lacks is no such sign.

**Cost.** A count that begins again goes unnoticed by a watcher that has only such chips. The watchers of the other chips notice it.

**Test.** `ChipManifestsEndToEndTest.aChipThatWasOutvotedForItsTimeHoldsNoLaterExposure`.
