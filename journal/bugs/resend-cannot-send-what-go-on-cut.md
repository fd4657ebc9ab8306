# resend-cannot-send-what-go-on-cut

**Fixed.** **Found by** an independent test of recovery. `resend` could not send the nodes' own files of what `go-on` had cut off until the survey was reopened. It then gave a published exposure other bytes, unasked.

**Cause.** Files of rows hold no receipt, and from release 5 on the ledger no longer kept the rows that it cut.

**Fix.** At the feature level of corrections it keeps them again, while their ids are free. `resend` asks for the receipt with `GET /v1/exposures/{id}/cut` if its log has none, and goes without it only under `--jump`. The ledger does not fill the receipt in by itself, since any upload without one must still wait for `reopen`.

**Cost.** One route and one request, `GetCutReceipt`. An exposure whose log entry was lost too has no receipt here, and needs the telescope's or a reopening.

**Tests.** `EditionsTest.theReceiptsOfWhatACutTookAreKeptWhileTheirIdsAreFree`.
