# watcher-holds-at-a-half-tidied-entry

**Found by** deleting one chip's file and seal from a saved entry, as a job does that deletes files by their age. The rest was taken for a new entry that lacked a chip, and held every later exposure.
Only an entry that still had a seal of its own was recognized.

**Fix.** An entry is passed over if one of its name is saved, none of its tables has changed since, and reading them gives no exposure that is new. The times alone would not do: a folder that was written early can be renamed into the place of a saved one.
[A later fix](watcher-holds-the-queue.md) covers what cannot be read, or is newer than its folder.

**Tests.** `ChipDeadlineTest.aSavedEntryThatIsHalfTidiedAwayHoldsNothingUp` and `aNewEntryOfOldFilesIsNotTakenForWhatIsLeftOfASavedOne`.
