# watcher-names-the-wrong-cause

**Found by** a second reader of `WholenessModelTest`, and by that test once it checked causes. An entry that so far had only a quiet chip held the queue for "no valid rows".
Under `--chip-deadline`, files whose names count from 1 held it for a chip "in missingChips".

**Cause.** Both faults arose while the files were read, before `Wholeness` saw them.

**Fix.** The first is a wait for the other chips. The second says that the deadline needs each file to be named for its chip.

**Test.** `WholenessModelTest`.
