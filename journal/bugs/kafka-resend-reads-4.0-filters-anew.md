# What 4.0.0 had published was sent again by the new reading of its filter

**Found by** an independent test of [the fix for that reading](kafka-new-reading-halts-a-sound-topic.md), before its release. After a snapshot's return, `mag > 24` lacked its 40 alerts with a flux of 0, and `mag IS NULL` had gained them.

**Cause.** The earlier reading only excused gaps.

**Fix.** A position keeps the last exposure that an earlier release completed, and the topic is streamed by that release's reading up to there.

**That fell short** for the time of a mixed cluster, whose exposures had either reading. After a rolling upgrade and a loss, `mag > 24` lacked 140 alerts that it had had. That time is now sent again with all that either reading selects.
Giving it one reading at first lost, since a leader of 4.0.0 does not tell its replicas which it wants. Only moving `completeFrom` past it lost, since the alerts can be had.

**Cost.** Replicas can screen only by today's reading, so such a resend is slower if the two differ. It can add alerts that only the other reading selects.

**Tests.** `PastTest.whatRelease4WroteIsSentAgainByItsReading` and `whatTwoReleasesWroteIsSentAgainByEitherReading`.
