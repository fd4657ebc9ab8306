# A late entry is overtaken where names hide its gap

**Open. Found by** independent tests of the watcher, and while fixing [other hidden gaps](counter-gap-still-hidden.md).

**How it shows.** With no `exposureId`, these go at once. The late entry then holds the queue until it is given up.

| sent | goes | taken for |
| --- | --- | --- |
| `g_5` to `g_7` | `r_9` | a new series, as any bare number under 100 is |
| only `g_107` | `r_109` | a new series, since nothing has counted yet |
| only `f123_0007` | `f124_0009` | the next in the leading number |
| only `v0001_2213` | `v0003_2214` | the next in the second number; 4.0.0 waited |
| a night that ends at `r_0003`, then `g_0001` and `g_0002` | `r_0004` | the next in that band's own count |

**Cause.** Each looks just like a sound name of another scheme.

**Tried.** Waiting in the third case [stopped sound visits](marked-counter-yields-to-a-field.md), in the fourth [leading fields](field-number-first-waits.md), and in the fifth [counters for each band](counter-per-band-stops-after-upgrade.md).

**To avoid it,** give tables an `exposureId`, or begin each name with its counter.

**Test.** `CountersTest.aGapShowsWhereItsNameCouldAlsoBeSound`, which is expected to fail.
