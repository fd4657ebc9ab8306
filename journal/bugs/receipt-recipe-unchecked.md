# receipt-recipe-unchecked

**Found by** a reading of the code, and [left open](receipt-lowers-the-recipe.md) in 4.0. At the first exposure of recipe 3, a receipt with `r2` for `r3` saved other bytes. So did any receipt that was cut short among its riders.

**Cause.** A receipt's id, content and past are held against the upload. Its recipe and riders are taken at its word.

**Fix.** From feature level 3 on, a CRC-32C of those follows the recipe. It stands at the front, since a text that lost its end would otherwise pass for one of 4.0. A row records whether its receipt has one, and a resend keeps that, so no exposure's text changes at an upgrade or a restore. Receipts are compared without it.

**What lost.** A checksum on the receipts of old exposures too would change texts that senders keep, and nodes of 4.0 cannot read it.

**Cost.** Nine characters. Receipts that 4.0 gave must still work, so they stay unchecked.

**Test.** `UploadReceiptTest.noSlipInAReceiptWithAChecksumNamesOtherAlertsOfTheSameUpload`.
