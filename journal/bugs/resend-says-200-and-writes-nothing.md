# A resend was confirmed though no disk took it

**Found by** a review of the design, and then shown by an independent test of faults.

**How it showed.** An exposure's file was lost everywhere, and it was sent again as the runbook says, while syncs failed. The answer was 200. After a restart the file was missing again, and the sender no longer had a reason to keep it.

**Cause.** The write for an exposure that was saved already was taken for a bonus, and its outcome was dropped.

**Fix.** It is a 503 unless a majority syncs the file. That alone would turn every harmless resend into a 503 on disks at their reserve, and leave such a cluster no way to mend, so a file that is logged may now use the reserve.

**Cost.** While most disks fail to write, a resend of a recent exposure gets 503 even if the old copies are sound.

**Test.** `LastCopiesTest.aResendThatNoDiskTakesIsNotConfirmed` and `aResendMayUseTheReserve`.
