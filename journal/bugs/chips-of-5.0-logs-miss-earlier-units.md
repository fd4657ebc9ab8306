# chips-of-5.0-logs-miss-earlier-units

**Found by** an independent test of [resends](../resend-by-receipt.md). Chips that two watchers of 5.0.0 had saved did not come back once other units were stated.

**Cause.** Their logs name no units, and only today's were tried.

**Fix.** Each statement is offered in its turn, as [the design](../resend-by-receipt.md) explains.

**Cost.** Such a resend moves only during one turn of 15 s in each round. The watchers' clocks must agree to within a few seconds. Plain `ingest` tries only the latest statement that it can read.

**Test.** `LostManifestsTest`.
