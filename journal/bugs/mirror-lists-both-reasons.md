# A mirror listed both reasons of a withdrawal that was given again

**Found** as a lead, and shown by the test below. A loss took a withdrawal that awaited its exposure, and the operator gave it again in other words. Until the next exposure, a mirror had two orders where the cluster had one. No alert was wrong.

**Cause.** A mirror adds up its upstreams' waiting orders, and compared them with their reasons.

**Fix.** It compares the label and the exposure's content (`Rider.identity`). The label alone lost, since it would merge the withdrawals of two exposures that had one id. The newest reason counts, unless its upstream lacks a loss that the mirror knows. The look-up made the same comparison with the riders of rows, and is changed too.

**Test.** `MirrorOutlookTest.aWithdrawalThatIsGivenAgainAfterALossWaitsOnceWithItsNewReason`.
