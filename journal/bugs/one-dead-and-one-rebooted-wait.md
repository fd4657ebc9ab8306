# With one voter dead and another rebooted, two of three wait for an operator

**Found by** a review of the promises. It is a limit, because no rule can end this wait safely.

Let A run on, B reboot, and C fall silent. Either C died and B has its own folder. Or A was cut off, B and C acknowledged an exposure, and B then got
its earlier folder back. A has seen the same in both cases, and B has the same bytes and no memory. So they must act alike, and going on would lose that
exposure in the second case, while C's disk is sound.

It does not help that A was the leader, since the exposure is of a later term. A flag of a clean stop is in a cold copy too, and a mark that outlives the boot is in a snapshot
of the machine. Dropping C from the voters while it is silent only moves the wait to the case in which A dies and C returns.

What changed is the advice: the message and the runbook now say when `go-on` loses nothing. Five voters do not wait here.

**Tests.** `RejoinTest.aLeaderThatNeverStoppedCannotVouchForARebootedVoter` plays the second case, so that no later change ends the wait.
`twoOfThreeVotersWaitWhenOneHasRebootedAndTheOperatorLosesNothing` plays the first.
