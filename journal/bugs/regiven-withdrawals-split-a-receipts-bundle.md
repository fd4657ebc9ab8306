# regiven-withdrawals-split-a-receipts-bundle

**Fixed** up to 64 other orders. Past that, a refusal is **open**, and names its remedy. **Found by** an independent test of the fix for [withdrawals-lapse-after-loss](withdrawals-lapse-after-loss.md). After one restore, an exposure took 1,200 withdrawals, and the next took one more. A second restore lost both.
The operator gave all the orders again, sorted by exposure. The resend with its receipt was then a 409 that asked for orders which the cluster had. No alert was wrong.

**Cause.** A receipt named its oldest withdrawals by a count and a sum of hashes. A sum cannot tell which orders are strangers, so `RiderLabels.Bundle.findAmong` found only a run that lay side by side. The later exposure's order lay inside that run.

**Fix.** The bundle also has a `SetSketch` of 64 power sums. Its difference from the sketch of the waiting orders names up to 64 strangers, wherever they lie. The sum still has the last word, so a false match in the sketch can only refuse.

**Options that lost.** Trying subsets against the sum grows too fast beyond two or three strangers. A range of exposures does not exclude a stranger within it. Spelling out every order does not fit in a request's line.

**Cost.** A receipt with a bundle is 513 characters longer. No release has issued one of the shorter form.

**What stays.** With over 64 strangers, the bundle's orders must still lie side by side. Only another restore could arrange that, since an order that waited already was ignored. Now, after a loss and while more wait than a receipt spells out, a withdrawal that is given once more moves to the end. The 409 says to do that with just those that the exposure took, in any order.

**A second reader** found no way to do without that step. A receipt must fit in a request's line, an exposure must take all that a loss has put back, and a text of bounded length cannot name every subset of an unbounded set, except by a hash that nobody can search. A Bloom filter before the sketch would, on paper, pass thousands of strangers for two characters an order. It only moves the bound, and its text would have to stay for ever, so it was not built.

**Timelines do not end it,** since they change who may upload, and not what a receipt must name. We looked for a way to remove the cause, which is a bounded text for a subset of an unbounded pool. All of these are on paper:

| option | why not |
| --- | --- |
| Bound the pool after a fork too | A cut or a promotion puts back more than that. An exposure that took only some would bring back [withdrawals-lapse-after-loss](withdrawals-lapse-after-loss.md) |
| Spell out every order, and take a long receipt in the body | The next upload's `previousReceipt=` would not fit either, so senders of release 4 would stop |
| Take the oldest orders that wait, by count | The operator must then know the first order of giving, which is the first bug again |
| Name the set by the XOR of its labels' SHA-256, in 64 buckets, and solve for it | It would find any subset among about 10,000, for 2,700 more characters. That moves the bound, and the sketch must stay beside it for old receipts and logs. It is the one to build if this is ever met |

**Tests.** `BundleTest`, `EditionsTest.aReceiptFindsItsOrdersAmongOthers` and `itFindsThemAmongAnyNumberOnceJustTheyAreGivenOnceMore`. `aReceiptFindsItsOrdersAmongManyOthers` is expected to fail.
`UploadReceiptTest` pins the new text of a bundle, which a separate program worked out.
