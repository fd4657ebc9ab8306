# A late entry is overtaken where names hide its gap

**Found by** independent tests of the watcher, and while fixing [other hidden gaps](counter-gap-still-hidden.md).

**How it shows.** With no `exposureId`, these go at once. The late entry then holds the queue until it is given up.

| sent | goes | taken for |
| --- | --- | --- |
| `g_5` to `g_7` | `r_9` | a new series, as any bare number under 100 is |
| only `g_107` | `r_109` | a new series, since nothing has counted yet |
| only `f123_0007`, or `f0138_v0281` | `f124_0009`, or `f0139_v0283` | the next in the leading number |
| only `v0001_2213`, or `v1_f0121` | `v0003_2214`, or `v3_f0122` | the next in the second number; 4.0.0 waited |
| a night that ends at `r_0003`, then `g_0001` and `g_0002` | `r_0004` | the next in that band's own count |

**Cause.** Each looks just like a sound name of another scheme.

**Tried.** Waiting in the third case [stopped sound visits](marked-counter-yields-to-a-field.md), and in the last [counters for each band](counter-per-band-stops-after-upgrade.md).
[Letting a number after `v` count visits](visit-counter-gap-newly-hidden.md#the-first-gap-and-a-fields-leap) showed the fourth, but [hid other gaps](visit-outranks-the-true-counter.md), and was undone.

**To avoid it,** give tables an `exposureId`, or begin each name with its counter.

**Test.** `CountersTest.aGapShowsWhereItsNameCouldAlsoBeSound`, which is expected to fail.

**Fixed in release 5,** by [manifests](../manifests.md). The order comes from each manifest's `previous`, and no name is read for it. `WatcherTest.aLateExposureIsNotOvertakenWhateverTheNames` replaces the test above.
