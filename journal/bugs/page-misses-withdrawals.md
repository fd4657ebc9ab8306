# page-misses-withdrawals

**Found by** using the page after a withdrawal. The feed and the Alert panel showed withdrawn alerts unmarked, and a search counted them in its first and last nights. An object showed no sign until another exposure came.

**Cause.** The page relied on the marks in light curves, which are as of an exposure. An order takes effect only with the next exposure, and an alert never changes.

**Fix.** `GET /v1/withdrawals` lists the exposures whose orders such answers do not show yet. The page reads it with each status and before each view, and holds every detection against it. The night no longer reads all its exposures again by the clock.

Marking light curves at once on the node was the other way. But two answers as of one exposure would then differ, and the feed would still need the orders.

**What stays.** A row of the Objects table is the node's sum, so the page says which orders it still counts. An upper limit does not name its chip, so one of a partly withdrawn exposure stays, under that order's reason, until the next exposure.

**Also.** With declared columns each id broke into four lines, because the id was the only cell that could wrap. It no longer can. The position gives way first, columns that a question names follow the id, and a table that is still too wide scrolls sideways. Numbers have five digits, with all in their titles. Paging keeps the focus and leads back, and a filter's error is scrolled into sight.

**Tests.** `WebPageQueriesTest.everyViewMarksAWithdrawalAsItIsGiven` and `idsStayOnOneLineAndWhatAQuestionNamesIsInSight`.
