# 513-parts-get-400

**Found by** an independent test of uploads. A body of 513 parts got 400, where the manual says 413.

**Cause.** The multipart library has limits of its own on the count of parts and on all their headers together. They came before ours, and the second also refused bodies that the manual allows.

**Fix.** Both are lifted. Our count of parts, and the limits on each part's headers, bound the same things.

**Test.** `HttpLimitsTest.partsAreCountedByTheRouteAndNotByTheLibrary`.
