# watcher-dies-when-its-exposure-is-saved-meanwhile

**Found by** an independent test that recorded clients under faults. Another sender saved an exposure while the watcher read its chips of that, and the watcher ended with a stack trace.

**Cause.** It chose to offer the chips by the last saved exposure from before the reading. Its plan, made afterwards, had them as a repeat, and nothing to offer.

**Fix.** The plan decides. Such chips are compared with what was saved.

**Cost.** None.

**Test.** `ChipManifestsEndToEndTest.chipsWhoseExposureIsSavedWhileTheyAreReadAreARepeat`.
