# A filter that was changed during a resend applied to the past

**Found by** an independent test of the publisher, before 4.1.0's release. The brokers lost exposures 3 to 15, and the filter was narrowed while they were being sent again. The topic was called complete without 8,884 alerts that it had had.

**Cause.** Only the first take-over after a loss knew how far the topic had come. It stored the earlier position over the copy.

**Fix.** A position keeps that place, and a new filter begins no sooner. It costs about 60 bytes.

**What stays.** If the resend is held by a refused alert, a changed filter applies from that alert on. That is the operator's way past it.

**Test.** `PastTest.aFilterThatIsChangedDuringAResendAppliesOnlyAfterIt`.
