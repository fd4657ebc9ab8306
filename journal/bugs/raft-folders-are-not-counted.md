# raft-folders-are-not-counted

**Found by** an independent test of the watcher, as a lead: `raft5/sources.csv.missing` released nothing. Its test also showed that a folder which was sealed with only `raft0/sources.csv` was saved under a list of rafts, since that raft's chips have the rafts' numbers.

**Cause.** A raft's number was taken only from a file's own name.

**Fix.** Its folder's name counts too.

**Test.** `WholenessTest.aRaftInAFolderOfItsOwnIsAwaitedUntilItIsMarked`.
