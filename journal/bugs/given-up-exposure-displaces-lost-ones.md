# given-up-exposure-displaces-lost-ones

This is `senders/given-up-exposure-displaces-lost-ones`. **Fixed.** **Found by** an independent test of senders. Exposure 3 followed 1, and the files of 2 came too late. After a lone node booted on an old folder, the watcher saved 2, and 3 and 4 could never come back.

**Cause.** A sender refused only a new exposure whose id was above a lost one.

**Fix.** It also refuses one that would come straight before a lost exposure (`Receipts.shutOutBy`), and the watcher goes on to that one. It is let through if two receipts prove that another exposure lay between, since it may be that one. After a fork and a reopening it is also let through if it is newer than the lost one, which the operator has then given up.

**Cost.** If the log lacks the receipt before the gap, a sender refuses an exposure that another sender had saved there. The refusal names the way on.

**Tests.** `ResendingTest.anExposureThatWasGivenUpDoesNotShutOutTheLostOnes`.
