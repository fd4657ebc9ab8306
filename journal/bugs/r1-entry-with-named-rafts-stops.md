# An entry with R1 in its name stopped if its files had words in theirs

**Found by** an independent test of the clients, before the release. `e1_R1/cat_0.csv` to `cat_3.csv`, each a sealed raft, waited for good under `--chips 0-3`. Release 4.0.0 saved them.

**Cause.** [The earlier fix](r1-in-an-entrys-name-makes-all-its-files-one-raft.md) spared only names that are all digits, so all four counted as raft 1.

**Fix.** Any numbered file that lies straight in such an entry, and names no raft itself, keeps its number, as it would in `e1/`.

**Cost.** If `e1_R1/` is one raft after all, and its files of several chips have all the listed numbers, it goes as the exposure, as in 4.0.0.

**Test.** `CutFilesTest.aRaftsNameOnTheEntryItselfLeavesItsFilesTheirNumbers`.
