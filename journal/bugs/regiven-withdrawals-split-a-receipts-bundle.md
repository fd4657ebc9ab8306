# regiven-withdrawals-split-a-receipts-bundle

**Open** past 64 other orders, and fixed up to there. **Found by** an independent test of the fix for [withdrawals-lapse-after-loss](withdrawals-lapse-after-loss.md). After one restore, an exposure took 1,200 withdrawals, and the next took one more. A second restore lost both.
The operator gave all the orders again, sorted by exposure. The resend with its receipt was then a 409 that asked for orders which the cluster had. No alert was wrong.

**Cause.** A receipt named its oldest withdrawals by a count and a sum of hashes. A sum cannot tell which orders are strangers, so `RiderLabels.Bundle.findAmong` found only a run that lay side by side. The later exposure's order lay inside that run.

**Fix.** The bundle also has a `SetSketch` of 64 power sums. Its difference from the sketch of the waiting orders names up to 64 strangers, wherever they lie. The sum still has the last word, so a false match in the sketch can only refuse.

**Options that lost.** Trying subsets against the sum grows too fast beyond two or three strangers. A range of exposures does not exclude a stranger within it. Spelling out every order does not fit in a request's line.

**Cost.** A receipt with a bundle is 513 characters longer. No release has issued one of the shorter form.

**What stays.** With over 64 strangers, the bundle's orders must still lie side by side. A text of bounded length cannot name every subset of an unbounded set, so the sender would have to supply the list. That has not been tried.

**Tests.** `BundleTest` and `EditionsTest.aReceiptFindsItsOrdersAmongOthers`. `aReceiptFindsItsOrdersAmongManyOthers` is expected to fail.
`UploadReceiptTest` pins the new text of a bundle, which a separate program worked out.
