# chips-resent-under-a-later-camera-wait-for-ever

This is `operators/chips-resent-under-a-later-camera-wait-for-ever`. **Fixed.** **Found by** an independent test of the operator's tools. After a restore and a larger camera, resent chips waited for a chip that their exposure never had.

**Cause.** The missing chips, which are part of the content's hash, came from today's camera. Units had the same fault: chips were read only under today's.

**Fix.** `ContentSearch` tries the missing chips of every camera. A node reads a request with a receipt under each statement of units, and hands in those readings that differ (`ChipReadings`). [The design](../resend-by-receipt.md) has the options.

**Cost.** The leader holds one more copy of the rows for each statement that reads them otherwise. `ChipBody` has a new field, which a leader of release 5.0 skips.

**Tests.** `ResentChipsTest`, `ResendModelEndToEndTest`.
