# regiven-withdrawals-split-a-receipts-bundle

**Fixed** in release 5.1 while up to 6,000 orders wait: see the last part. **Found by** an independent test of the fix for [withdrawals-lapse-after-loss](withdrawals-lapse-after-loss.md). After one restore, an exposure took 1,200 withdrawals, and the next took one more. A second restore lost both.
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

**Tests.** `BundleTest`, `EditionsTest.aReceiptFindsItsOrdersAmongOthers` and `itFindsThemAmongAnyNumberOnceJustTheyAreGivenOnceMore`.
`UploadReceiptTest` pins the new text of a bundle, which a separate program worked out.

## Release 5.1

**Fix.** The last option of the table is built, with 32 buckets (`SubsetKey`). A receipt with a bundle now has a key, which gives 256 linear equations for each bucket. They pick the bundle's orders out of any others, in any order, while up to 6,000 wait in all. The bundle's sum still has the last word.

The key is no part of what a receipt names. It is given and used only at the feature level of corrections, since release 5.0 can neither parse nor use it. A repeat of an exposure that 5.0.0 saved gets the receipt with its key.

**Cost.** Such a receipt is 1,371 characters longer. With 64 buckets, two of them would not fit in a request's line of 32 KiB.

**What stays.** With over 64 strangers, a receipt of 5.0.0, or a pool of over 6,000 orders, may still get the refusal, whose remedy works. The second reader's proof that some bound must stay still holds.

**Tests.** `EditionsTest.aReceiptFindsItsOrdersAmongManyOthers` was expected to fail. It now runs at the new level, passes, and also tries random subsets of 1,200 to 6,000 orders. `besideRelease50AReceiptHasNoKeyAndItsKeyIsNotUsed` shows the old refusal without the key.
`LossSimulation` bounded a receipt at 13,200 characters. It now holds the text without the key to that bound, and the key to exactly its 1,371.
The Java client wrote each `~` as `%7E`, which could take two such receipts past the line's limit even without keys. It no longer does (`QueryStringTest`).
