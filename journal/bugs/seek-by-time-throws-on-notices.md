# A Java consumer of `notices` could not seek by time

`seek-by-time-throws-on-notices`. **Found by** an independent test of Kafka's clients.

**How it showed.** `offsetsForTimes` threw `Invalid negative timestamp`, and so gave no offset for `alerts` either.

**Cause.** A notice has no time, and was served with -1.

**Fix.** It has the time at which it is served, so a seek finds the first notice, as before. Its timeline's start lost, since brokers that MirrorMaker fills would delete a new notice for its age.

**Cost.** A notice's timestamp differs from one read to the next. Its key and value do not.

**Test.** `NumberedNoticesTest.aSeekByTimeFindsTheFirstNoticeWithATimeThatClientsTake`.
