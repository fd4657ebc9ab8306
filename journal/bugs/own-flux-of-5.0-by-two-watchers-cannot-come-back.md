# own-flux-of-5.0-by-two-watchers-cannot-come-back

**Found by** an independent test of [resends](../resend-by-receipt.md). Chips with `templateFlux[uJy]`, which two watchers of 5.0.0 had saved, never came back. No release had this bug.

**Cause.** A part whose log named no units was read as today, which converts that column.

**Fix.** Only 5.0 wrote such a log, so only its readings are tried.

**Cost.** None.

**Test.** `LostManifestsTest`.
