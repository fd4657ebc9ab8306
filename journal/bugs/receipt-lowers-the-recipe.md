# A receipt with a wrong digit lowered the recipe

**Found by** a reading of the code, before any release had it.

**Cause.** A receipt's content and past are hashes, so a slip in either is refused. But nothing covers its own recipe. With `r2` in place of `r3`, a lost exposure was saved under recipe 2, after exposures of recipe 3, and with other alert bytes.

**Fix.** No true history has a recipe that falls, so the ledger refuses one. At the very first exposure of recipe 3 both texts are possible receipts, and a checksum would be needed to tell them apart. A text that programs store and hand back did not seem to need one.

**Test.** `EditionsTest.aReceiptWithAWrongDigitCannotLowerTheRecipe`.
