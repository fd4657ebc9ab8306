# killed-rekey-cannot-be-finished

**Found by** killing `cluster rekey` before each of its renames, and running it again. After a kill while the new authority was written, `rekey leaked` failed with `DirectoryNotEmptyException`, having replaced the tokens but no certificate.

**Cause.** The killed write left a draft in `secrets/next`, and only the two known files were deleted before the folder. `rekey retire` shares the code.

**Fix.** The certificate is deleted first, and then the whole folder.

**Test.** `OperatorMistakesTest.aRekeyingEndsThoughAKilledOneLeftADraftOfAKey`.
