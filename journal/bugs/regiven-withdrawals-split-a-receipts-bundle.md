# regiven-withdrawals-split-a-receipts-bundle

**Open.** **Found by** an independent test of the fix for [withdrawals-lapse-after-loss](withdrawals-lapse-after-loss.md). After one restore, an exposure took 1,200 withdrawals, and the next took one more. A second restore lost both.
The operator gave all the orders again, sorted by exposure. The resend with its receipt was then a 409 that asked for orders which the cluster had. No alert was wrong.

**Cause.** A receipt names its oldest withdrawals by a count and a sum of hashes, and `RiderLabels.Bundle.findAmong` finds only a run that lies side by side. The later exposure's order lay inside that run.

**Why the fix stays.** Before it, one loss gave wrong alerts for good. This takes two losses, and refuses.

**To try.** A sum cannot tell which orders are strangers. A small sketch of the set, which can list a few differences, could.

**Test.** `EditionsTest.aReceiptFindsItsOrdersAmongOthers` is expected to fail.
