# raft-with-a-numbered-file-passes-as-whole

**Found by** an independent test of the watcher. Under `--chips 0-2` for three rafts, a folder that was sealed with only `raft0/sources_v2.csv` was saved, with false limits. A whole one whose files were sealed one by one waited for ever.

**Cause.** A folder counted as a raft's only if its file had no number, which might be a chip's. So the list was read as one of chips, and raft 0's own satisfied it.

**Fix.** The rows decide, in `Rafts`. Where a table has several chips, its number is no chip, and its raft is the nearest that its path names. That also covers `raft0_e7.csv` and `R0/dia/cat.csv`, which had the same fault.

**Cost.** None is known.

**Test.** `WholenessTest.aRaftsOtherNumbersDoNotMakeItTheExposure`.
