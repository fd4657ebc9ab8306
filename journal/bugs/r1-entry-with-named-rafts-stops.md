# An entry with R1 in its name waits if its files have words in theirs

This is a chosen refusal.

**Found by** an independent test of the clients, before the release. `e1_R1/cat_0.csv` to `cat_3.csv`, each a sealed raft, wait under `--chips 0-3`. Release 4.0.0 saved them.

**Cause.** [The earlier fix](r1-in-an-entrys-name-makes-all-its-files-one-raft.md) spares only names that are all digits, so all four count as raft 1.

**Tried and undone.** We let any numbered file in such an entry keep its number. An independent test of that fix wrote an entry for each raft, `e1_R0/` to `e1_R3/`, with the same names inside, and the first was saved as the exposure: 40 alerts of 160 (`entry-per-raft-saved-short-again`). It also stopped a one-raft camera's `e1_R22/cat_1.csv`.
The two layouts look alike until the second raft comes. A stop has a way out, and a short exposure has none.

**What changed.** The wait says that the files count as one raft, and names the way out: seal the folder, and list the chips. The seal alone is not enough, since one raft's writer may seal its folder too. The changelog has the upgrade step.

**Cost.** Such a site must take that step. The first finder's script takes none, so it still exits with 1.

**Test.** `CutFilesTest.anEntryThatMayBeOneRaftWaitsForASealAndAListOfChips`.
