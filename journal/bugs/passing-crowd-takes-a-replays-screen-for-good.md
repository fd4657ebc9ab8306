# A passing crowd slowed a selective replay to its end

**Found by** an independent test of [the fix for returning crowds](returning-crowd-scans-for-each-filter.md), which had caused it. Sixteen streams came and went within a second, and a replay beside them took 12 s for 1.3.

**Cause.** The crowd was counted where its streams had begun, and nothing gave a replay its screen back.

**Fix.** It is counted where they are now.

**Test.** `ScreensTest`.
