# Whole exposures were taken for chips

**Found** by an independent comparison with 3.0.0. `ingest` refused `e3.csv` or `n1_0003.csv` with all rows on chip 3, and `pos.csv` with
`neg.csv` when a chip was quiet. It refused files under `detector=ITL/`, and read all of `ccd=1/e2/0.csv` to `3.csv` as chip 1.

**Cause.** The fixes for lone chip files, rafts and partition folders took a coincidence for evidence.

**Fix.** A name's last number is no chip if only the id explains it, or if a file named alike holds several chips. Without `--chips`, files
of several chips are rafts only if their paths differ in numbers alone. A folder gives no chip if its value ends in a letter, or if a
file below it, in a plain folder, is named only by a number.

**The rest.** A lone `e3.csv` with no id and all rows on chip 3 was still refused. A number after `e`, `exp`, `exposure`, `visit` or a date now counts exposures.
Taking the id that the file would get for evidence lost: `sensor3.csv` would pass as every survey's third exposure. Such names stay refused, with `--chips any` as the remedy.

The watcher, given the rafts' numbers as `--chips`, also looked for chip 1 in `R1.csv`, and waited for ever if that chip was quiet. A raft's file now counts for the number in its name.

**Test.** `FilesTest.aCounterThatHappensToBeTheOnlyChipIsStillACounter`, `filesThatAreDividedBySignAreNoRafts` and
`aFolderThatDescribesTheCameraGivesNoChip`; `aLoneFileThatIsNamedAsAnExposureIsNoChip`; `WatcherTest.aRaftsFileCountsThoughTheChipWithItsNumberIsQuiet`.
