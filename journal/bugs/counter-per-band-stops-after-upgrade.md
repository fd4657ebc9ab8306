# A counter for each band stopped the watcher

**Found by** an independent test of the clients. [The fix for bands and targets](band-or-target-in-a-name-hides-a-gap.md) caused it.

**How it showed.** After `g_0001` to `g_0003` and `r_0001`, the sound `g_0004` waited for number 2. Release 4.0.0 sent it.

**Cause.** A name was compared only with the last one.

**Fix.** `Series` looks in the last 5,000 names for where the name's own count left off: at the latest name that shares some of its words, if nothing has counted on from that number.

**Options that lost.** The nine names that choose the counter forget a band within minutes. Taking the text before the counter for the series fails where a target's counter runs through its bands. Letting any name go whose predecessor was ever sent hides every gap of a counter that starts again each night.

**Cost.** An unknown series that begins above the last number still waits, since it looks just like a gap. The changelog has that step. Where one counter starts again, a gap is missed if the name after it has the band or target of an earlier night's last name, and just the next number. 4.0.0 missed that too.

**Tests.** In `CountersTest`, the seeded `aCounterForEachSeriesNeverWaits`, `aCounterMayStartAgainAndAConstantIsNone` and `theMissingNumberIsNamed`.
