# returning-crowd-scans-for-each-filter

**Fixed. Found by** [a crowd that reconnected](../catching-up.md#the-runs-with-these-changes) 100 to 150 exposures behind.

**How it showed.** Over half of the query threads' time went to screens. After 110 s, the median filter had gone from the 27th exposure to the 59th.

**Cause.** Whoever starts over 120 exposures back is a replay, and every replay had a screen. So had the first 16 others. Up to 80 filters each scanned the same exposures, whose heads the rest of the crowd needed anyway.

**Fix.** If over 16 streams on their way to the present start within 120 exposures of one, none of them is screened. The median filter was then at the 229th after 110 s. Replays that end in the past keep their screens, since with long histories many screens cost less than all heads.

**Cost.** A narrow filter in such a crowd goes at the crowd's pace.

**Test.** `ScreensTest`.
