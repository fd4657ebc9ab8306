# page-mirror-never-gets-waits

**Found by** an independent test of the page in a real browser. A mirror's open page hid a wait of 181 s until a reload.

**Cause.** The page took a published exposure for final. On a mirror the wait comes later, and moves no mark of the status.

**Fix.** Only the exposures up to the last known wait are final. The rest are read again.

**Cost.** A night that was loaded offline never gets waits. It is read again after 10 ms for each of its exposures, so at 100 rows a second at most.

**Tests.** In `WebPageClaimsTest`: `aWaitThatComesAfterItsExposureIsShown`.
