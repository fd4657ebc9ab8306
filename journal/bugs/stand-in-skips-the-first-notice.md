# stand-in-skips-the-first-notice

**Found by** an independent test of [commits at a fork](../commits-at-a-fork.md), before their release. After a restore, stock consumers of `notices` with no commit never got the fork, if that was the survey's first notice.

**Cause.** Such a group starts after the exposure at which the commits were copied. The search for that place went by time, which notices lack, and took the first notice for old since it followed that exposure. A restore's fork follows it too, but is younger than the copy.

**Fix.** Each kind of topic says where it ended after an exposure. `notices` answers with its start.

**Cost.** Such a group gets the first notice again. It got all the others already.

**Test.** `NumberedNoticesTest.aForgottenGroupGetsTheForkAfterTheExposureAtWhichCommitsWereCopied`.

**Since then** [the stand-ins have gone](../commits-at-a-fork.md#why-the-stand-ins-lost), and every such group starts at the beginning. The test is now `aForgottenGroupGetsTheNoticeOfTheFork`.
