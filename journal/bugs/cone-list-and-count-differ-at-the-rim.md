# cone-list-and-count-differ-at-the-rim

**Found by** an independent test of queries. For a cone whose rim went through an object, or one of radius 0 at an object's own place, the list and `count=true` disagreed about half of the time.

**Cause.** Plain cones and watchlists measured from the cell's centre. Scans measured from the `ra` and `dec` of the object's row, which are rounded.

**Fix.** All queries measure from the row's place, so a radius of 0 there finds the object. Matching and alerts still use the cell's centre.

**What it costs.** Two arctangents and four sines more for each object that a plain cone or a watchlist tests.

**Test.** `FixedAnswersEndToEndTest.everyWayToAskAConeDrawsTheSameRim`.
