# page-summary-of-a-twin

**Found by** an independent test of the page in a real browser. A brightening read as a fading.

**Cause.** The page took the last detection by time, which among twins is the one with the highest id.

**Fix.** It takes the primary one, by the node's rule and in the same 32 bits. The first night, the search and the ranking had the same mistake.

**Tests.** In `WebPageClaimsTest`: `anObjectIsSummedUpByItsPrimaryAlerts`.
