# R1 in an entry's name made all its files one raft's

**Found by** an independent test of the watcher, before the release. `e7_R1/0.csv` to `2.csv`, each sealed with two chips, waited under `--chips 0-2`. Release 4.0.0 saved them.

**Cause.** [A raft's name is sought](raft-with-a-numbered-file-passes-as-whole.md) in every folder up to the entry's own.

**Fix.** Files that lie straight in a watched entry, are finished one by one and have only a number for a name keep that number.
Ignoring any raft's name that all files share lost, since `e7/R1/0.csv` to `2.csv` would go as the whole exposure.

**Cost.** Other names in such an entry, as `cat_2.csv`, [still wait](r1-entry-with-named-rafts-stops.md).

**Test.** `CutFilesTest.aRaftsNameOnTheEntryItselfLeavesItsFilesTheirNumbers`.
