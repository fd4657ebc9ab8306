# watcher-saves-one-sealed-chip-file-as-the-exposure

**Found by** an independent test of feeding. Under `--chips 0-3`, the first of four sealed files `20270105_0001_00.csv` to `_03.csv` was saved as the exposure, and the next met a 409. So were `v32_S00.csv` and `e33_a.csv`.

**Cause.** A sealed file was whole unless its name matched a pattern for parts.

**Fix.** [It waits unless something shows it to be of the whole camera](../wholeness.md), and the message says to put the files into a subfolder. In any case it waits if the next entry holds other chips of its exposure.

**Tests.** `WholenessModelTest.theWatcherSavesEachVisitOnceAndWholeOrSaysWhyNot`, `WholenessTest`. In `WatcherTest`, `dia_1.csv` with rows only on chip 1 moved from the files that go to those that wait.
