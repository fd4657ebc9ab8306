# ecsv-chips-refused

**Found by** an independent test of uploads. 200 ECSV chips of 3.5 MB in all got a 413.

**Cause.** Each header was charged for its parsed YAML for the whole request, though that is dropped at once.

**Fix.** A request parses its ECSV headers one at a time, and pays for the largest. Giving the charge back after each would have made a refusal depend on how threads overlap.

**Cost.** One request's headers are no longer parsed in parallel.

**Test.** `OrdinaryCellsTest`.
