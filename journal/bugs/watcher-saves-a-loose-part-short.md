# watcher-saves-a-loose-part-short

**Found by** an independent test of the watcher. Under `--chips 0-3` it saved `e1_half1.csv`, with two chips, as exposure 1. Plain `ingest` refused that file.

**Cause.** For a loose file, `ChipSets.checkStated` asked only whether it was named as a raft.

**Fix.** Under `--chips` it asks what plain `ingest` asks. The file waits until `.missing` files account for its other chips, or it is moved into a subfolder with its siblings.

**Cost.** A whole exposure named like `e1_dia.csv`, with over a tenth of its chips quiet, waits too, and needs `--chips any`. A name that ends in a counter, such as `20270105_0.csv`, is still whole to both.

**Test.** `WatcherTest.aLooseFileThatMayBeAPartWaitsForTheOtherChips`. `aLooseFileWithQuietChipsIsAnExposure` had required that `e1_dia.csv` go with half its chips, and now has other names.
