# resend-misses-an-earlier-time-scale

This is `senders/resend-misses-an-earlier-time-scale`. **Fixed.** **Found by** an independent test of senders. After `units mjd=UTC` and a restore, the watcher took a lost exposure for a new one, and saved it 37 s later, with other alert bytes.

**Cause.** After a fork, a receipt was found only by the time that the files give under today's units.

**Fix.** A receipt also matches if the two times differ just as two time scales do, to a millisecond (`Sent.differAsScalesDo`). That covers the reverse too, where `units` is lost and not yet repeated: the watcher holds, and says what to repeat. The files are then tried under each statement of units, even if today's cannot read them (`Resends`). Where `ingest` numbers the files, it gives them the ids that they had, whatever skips were lost, and knows a repeat in an earlier scale too (`PastNumbers`).

**Cost.** A new exposure under a lost id is refused if its time is exactly such a step from the lost one's, or within a second of that if the lost one lacked chips.

**Tests.** `ResendingTest.aLostExposureIsKnownInAnotherTimeScale` and `filesWithoutIdsKeepTheirNumbersThoughASkipIsLostAndTheScaleHasChanged`, `ResendModelEndToEndTest`.
