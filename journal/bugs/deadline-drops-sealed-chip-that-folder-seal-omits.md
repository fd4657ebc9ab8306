# deadline-drops-sealed-chip-that-folder-seal-omits

**Found by** an independent test of [the new judge of wholeness](../wholeness.md). A chip that came with its own seal, a second after its folder was sealed, was given up at the deadline. No release did that.

**Cause.** Only the files in the folder's seal counted as sound.

**Fix.** A chip with any seal is not late, and holds the entry until that is sealed anew.

**Test.** `WholenessTest.aSealedChipThatItsFoldersSealOmitsIsNotGivenUp`.
