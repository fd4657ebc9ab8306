# rafts-folders-of-sealed-chips-wait-for-ever

**Found by** an independent test of [the judge of wholeness](../wholeness.md). Chips that sealed their own files, as `e1/raft0/0.csv`, waited although all had come.

**Cause.** [The fix for rafts' folders](raft-folders-are-not-counted.md) took any file in one for the raft's, and so the list for one of rafts.

**Fix.** The folder counts only for its sole file, and only if that has no number.

**Test.** `WholenessTest.chipsThatSealThemselvesMayLieInTheirRaftsFolders`.
