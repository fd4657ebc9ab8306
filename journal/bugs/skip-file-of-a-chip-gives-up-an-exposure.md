# A chip's `.skip` gave up the exposure with that number

**Found** by an independent test of `ingest`. It advised adding `.skip` to the abandoned `e5/7.csv.part`, and then let exposure 8 pass a
late 7.

**Cause.** The only number in any `.skip` name, at any depth, was taken for an id.

**Fix.** A `.skip` gives up nothing if it is on an unfinished name, names a chip, or is named as the chip files beside it are. The watcher
follows the first two rules, and never looked inside subfolders.

**Cost.** Who renames all of `e7-chip*.csv` is asked for `7.skip` as well.

**Test.** `FilesTest.aChipOrAnAttemptThatIsSetAsideGivesUpNoExposure`.
