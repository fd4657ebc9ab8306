# A filter that was changed during a resend applied to the past

**Found by** an independent test of the publisher, before 4.1.0's release. The brokers lost exposures 3 to 15, and the filter was narrowed while they were being sent again. The topic was called complete without 8,884 alerts that it had had.

**Cause.** Only the first take-over after a loss knew how far the topic had come. It stored the earlier position over the copy.

**Fix.** A position keeps that place, and a new filter begins no sooner. It costs about 60 bytes.

**The first fix fell short.** If the brokers refused the resend, a changed filter applied from the refused alert on, as the operator's way past it. On real brokers a topic then got back 10 of the 20 alerts that it had lost, and was called complete.
Now only an alert that the topic has never had can be left out so. The brokers took the others once, so the operator can let them again.
Leaving out just the refused alerts lost, since a missing permission refuses them all.

The same reading found three more.

- Positions that went back a second time took that place with them. It now comes from the nodes' copy too.
- A filter that was changed before the refusal did not apply to the refused alert, so the topic stayed halted. It does now.
- Between a refused alert and the topic's last, partitions differ in their filter. If that span is lost, it is sent again by the new one. `completeFrom` then moves past it.

**Tests.** In `PastTest`: `aFilterThatIsChangedDuringAResendAppliesOnlyAfterIt` and the three after it. `CompleteFromTest.norOneThatIsSentAgainPastARefusedAlert`.
