# outbursts-count-only-primary-alerts

**Found by** reading the manual against the route.

**Cause.** `/v1/outbursts` counts only primary alerts, as the recipe's filter does, and the manual left that out.

**Fix.** The reference says so.

**Test.** None, since only the manual changed.
