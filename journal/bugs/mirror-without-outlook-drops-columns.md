# A mirror with a damaged outlook answered without the survey's columns

**Found by** an independent test of backups and promotion.

**How it showed.** With a flipped bit in `register/outlook` and no cluster, `/v1/columns` was a 200 with no columns, and light curves lacked their stored values.

**Cause.** The same as [that of the promotion](promote-passes-a-damaged-outlook.md): the damaged file counted as an empty outlook.

**Fix.** The mirror reads the spare. Without both files it answers 503 until an upstream has told it again. Rebuilding the columns from the rows lost, because look-ups and `/v1/exposures` also show what awaits an exposure, and no row has that.

**Cost.** With both files lost and no cluster, the mirror serves nothing. It can still be promoted.

**Test.** `MirrorOrdersTest`.
