# A mirror kept the orders of another history

**Found by** an independent reading of the code.

**How it showed.** A mirror that was pointed at another history, such as a trial restore, stopped as it should. But by then it could have stored that cluster's waiting withdrawals, columns and losses, and dropped its own waiting columns. A backup or a promotion then had those.

**Cause.** The outlook in the news was taken before anything had shown whose it was.

**Fix.** It is taken only from [news whose digests continue the mirror's whole register](../mirror-outlook.md). A trial restore with just the mirror's exposures cannot be told from the real one, and is followed.

**Cost.** One more hash for each exposure that a mirror hears of.

**Test.** `MirrorOrdersTest.anotherHistoryLeavesNoOrderBehindAndDisplacesNone`.
