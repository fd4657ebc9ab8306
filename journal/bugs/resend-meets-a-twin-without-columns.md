# A node kept a second file of an exposure, without its declared values

**Found by** an independent test of the clients. After a declaration, six exposures were sent once, several at a time, and the node held eleven files of rows. `resend rows-*` refused them as different uploads,
and did not say which was right. Given the smaller ones, it saved five exposures with every value null. 4.0.0 does the same.

**Cause.** A node reads an upload under a guess of the columns, and again if the ledger names others. But the ledger compares columns only for the exposure that comes next.
One whose predecessor was on its way was cleared to write its file unchecked, and was told to read again only afterwards.

**Fix.** A file goes ahead of its predecessor only if it was read under all the declared columns, or has the content that its receipt names. Any other waits for its turn, and is corrected before it writes.
What the ledger applies is unchanged, and no file is deleted.

A declaration that falls between a file's sync and its entry still leaves a pair, as does a leader of 4.0. The refusal of `resend` now says which of such a pair has more values.
It does not choose: the fuller file may be of a second upload that lost the race, and no file says whether it was saved.

**Cost.** The uploads of a first burst under a wrong guess write their files in turn.

**Tests.** `ColumnsEndToEndTest.aBurstAfterADeclarationLeavesOneFileOfEachExposure` found eleven files without the fix. `ingestReadsEachExposureUnderTheColumnsOfItsTime` has the refusal,
and `EditionsTest.anEarlyUploadIsForeseenByItsReceiptOrByTheWaitingColumns` has receipts.
