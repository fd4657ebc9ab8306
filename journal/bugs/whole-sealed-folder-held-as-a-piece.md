# A whole exposure was held as a piece

**Found by** an independent test of the watcher, before the release. A sealed folder `visit7_01` of chips' files waited, as did `cam1_0000.csv` as exposure 1 and `M31_0001.csv` as exposure 31.

**Cause.** Any name that ended in the exposure's id and then a 0 or 1 counted as a first piece.

**Fix.** A 1 on a sealed folder of several files counts as a version, and a camera's or target's number is no id. The message now says that the folder needs another name.
Ignoring ids that the watcher assigns lost, since `dia_7.000.csv` without ids would be saved short. Trusting every sealed folder lost for `e7.000/` likewise.

**Cost.** If `e7_01/` is a piece after all, has every chip, and is sealed before `e7_02/` begins, it is saved short, as in 4.0.0. The late one then holds the queue. A target of another catalogue may still wait.

**Tests.** `CutFilesTest.aSealedFoldersVersionAndATargetsFrameAreNoPieces` and `otherNumbersInANameHoldNothing`.
