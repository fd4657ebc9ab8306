# seal-misses-the-id-of-a-table-in-counts

This is `senders/seal-misses-the-id-of-a-table-in-counts`. **Fixed.** **Found by** an independent test of senders. `seal` numbered tables from 1, though they had the ids 501 and 502, since their fluxes were in counts.

**Cause.** It bound every column to read the first row, and took a refusal for a table without an id.

**Fix.** It binds only the id, time, band and chip. If those cannot be read together, as when the band is the sender's option, it reads the id alone (`FirstRow.idOf`).

**Cost.** None.

**Tests.** `SealerTest.aTableThatOnlyTheSendersOptionsMakeReadableKeepsItsId`.
