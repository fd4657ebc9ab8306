# seal-passes-a-part-file-beside-loose-chips

**Found by** a reading of `seal`. `seal e7` listed `e7-chip0.csv`, and passed over `e7-chip1.csv.part`. With no camera declared, the exposure was then saved short.

**Cause.** Only a folder was checked for unfinished names.

**Fix.** `seal` refuses while any file that it would list has an unfinished name.

**Cost.** None.

**Test.** `SealerTest.looseFilesAreNotSealedWhileOneOfThemIsBeingWritten`.
