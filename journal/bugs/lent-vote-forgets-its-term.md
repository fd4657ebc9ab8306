# lent-vote-forgets-its-term

**Found by** an independent reading of [the lent vote](newcomer-stays-mute.md). We have not shown it on real nodes.

**Cause.** A voter that its own log does not name lends its vote in another voter's name, and must then refuse that voter in the same term. It remembered only the latest such term. If Ratis refused a later borrower and stayed in the earlier term, a delayed request of that other voter could have had a second vote there.

**Fix.** Each lent term is kept until Raft has passed it. Refusing all terms up to the latest lost, since a far higher term would block sound candidates.

**Test.** `LentVoteTest.aTermStaysLentWhenALaterOneIsLentToo`.
