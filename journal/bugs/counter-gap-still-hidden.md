# Some changes of band or target still hid a gap

**Found by** an independent test of the clients.

**How it showed.** `r_109` overtook `g_108`. So did `r_e9` after `g_e7`, `r_0009_v01` after `g_0007_v01`, `M31_0009` after `COSMOS_0006` and `M33_0007`, and `f124_0009` after a first entry `f123_0007`.

**Cause.** The counter that runs through such changes was the last padded number, whatever it was called, and it was not asked where two names had as many numbers.

**Fix.** `CounterPlaces.byItsLooks` ranks a name's numbers by their words and widths. One that is not padded must have counted first. That number is a candidate between any two names.

**A second cause.** Waiting was not enough. The late `M33_0008` sorts behind `M31_0009`, which then waited for ever for a file that was there. So did a complete backlog whose band comes first in its names. Now the entry with the missing number is put first, unless its time is later.

**Cost.** Such an entry is read once more.

**[Still open](late-entry-overtaken-at-a-hidden-gap.md).** `f124_0009` after a first entry `f123_0007` goes again, since its fix stopped sound names. A bare number under 100 after other letters, as in `a1`, `a2`, `e8`, begins a new series, as in 4.0.0. So does an unpadded one that has not counted yet.

**Tests.** In `CountersTest`, the seeded `oneCounterWaitsAtEachGapAndNowhereElse` and `aBacklogGoesInTheOrderOfItsCounterHoweverItsNamesSort`, and `aLaterExposureOfAnotherSeriesDoesNotFillAGap`.
