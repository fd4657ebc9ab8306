# returning-crowd-scans-for-each-filter

**Fixed. Found by** [a crowd that reconnected](../catching-up.md#the-runs-with-these-changes) 100 to 150 exposures behind.

**How it showed.** Over half of the query threads' time went to screens. After 110 s, the median filter had gone from the 27th exposure to the 59th.

**Cause.** Whoever starts over 120 exposures back is a replay, and every replay had a screen. So had the first 16 others. Up to 80 filters each scanned the same exposures, whose heads the rest of the crowd needed anyway.

**Fix.** A stream on its way to the present is not screened while over 16 such are within 120 exposures of it. The median filter was then at the 229th after 110 s. Replays that end in the past keep their screens, since with long histories many screens cost less than all heads.

**The first fix went by where streams had begun, and for good.** The figure above is of that one. An independent test showed that 16 streams which left within a second made a replay ten times as slow to its end. Now it counts where they are.

**Cost.** A narrow filter in such a crowd goes at the crowd's pace.

**Test.** `ScreensTest`.
