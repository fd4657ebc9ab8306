# What 4.0.0 had published was sent again by the new reading of its filter

**Found by** an independent test of [the fix for that reading](kafka-new-reading-halts-a-sound-topic.md), before its release. After a snapshot's return, `mag > 24` lacked its 40 alerts with a flux of 0, and `mag IS NULL` had gained them.

**Cause.** The earlier reading only excused gaps.

**Fix.** A position keeps the last exposure that an earlier release completed, and the topic is streamed by that release's reading up to there.

**Cost.** Replicas cannot screen by that reading, so such a resend is slower if the two differ. Exposures from the time of a mixed cluster had either reading, and are sent again by today's.
A second reader tried to give that time one reading. That fails, since a leader of 4.0.0 does not tell its replicas which it wants. So after such a resend the topic's `completeFrom` lies past that time.

**Test.** `PastTest.whatRelease4WroteIsSentAgainByItsReading` and `CompleteFromTest.norOneThatIsSentAgainAfterTwoReleasesChoseItsAlerts`.
