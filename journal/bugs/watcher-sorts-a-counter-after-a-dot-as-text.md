# watcher-sorts-a-counter-after-a-dot-as-text

**Found by** an independent test of the watcher. `20270105.10.csv` went before `20270105.9.csv`.

**Cause.** Digits after a dot were always the fraction of a time.

**Fix.** After a date, or a word's small number such as `night3`, they are a counter: they sort by value, and a gap in them is waited for.

**Cost.** Names that give a date's fraction, such as `20270105.125.csv`, need `--gaps` and one width, unless the tables have ids that follow their order.

**Test.** `WatcherTest.aCounterAfterADotIsACounter`.
