# A field's leap holds a count of visits

**Found by** an independent test of [the fix for counters after `v`](visit-counter-gap-newly-hidden.md). 4.0.0 sends these.

**How it shows.** With no `exposureId`, the sound `v0005_f0140` waits for field 127 after `v0001_f0123` to `v0004_f0126`. Nothing is lost.

**Cause.** A `v` marks its number as a version's, as surely as an `f` marks a field's, and both have counted. So a gap in either waits.

**Tried.** [Ranking the `v` higher](visit-counter-gap-newly-hidden.md#the-first-gap-and-a-fields-leap) let [late entries be overtaken](visit-outranks-the-true-counter.md), and was undone.

**To avoid it,** give tables an `exposureId`, or write `visit0005`.

**Test.** `CountersTest.aCountOfVisitsDoesNotWaitAtAFieldsLeap` is expected to fail.

**Fixed in release 5,** by [manifests](../manifests.md). The order comes from each manifest's `previous`, and no name is read for it. `WatcherTest.aLateExposureIsNotOvertakenWhateverTheNames` replaces the test above.
