# deep-field-costs-grow-with-visits

**Open.** **Found by** an independent check of [deep fields](../deep-fields.md#steady-stars), which has the earlier fixes.

**Cause.** A star that every chip which held it detected has no upper limit. Showing that takes a test of each visit in which it fell between chips. A node remembers the result, but only in memory.

**Measured.** One node on three cores had 6,000 dithered visits of 196 chips, and 3,000 such stars, each missed by one visit in twenty. Seconds until a subscriber had each of the first three exposures after a start:

| `memory-mib` | first | second | third | core-seconds for the first |
| --- | --- | --- | --- | --- |
| 4096 | 12.4 | 0.8 | 0.5 | 26 |
| 4096, on cores that were busy | 27.5 | 3.0 | 1.4 | 30 |
| 1024 | 49.4 | 3.4 | 1.1 | 104 |

No run passed the minute. But the work is stars times visits, so a somewhat deeper field on so small a node would, for one exposure after each start.

**What was considered, and not built.**

- Testing all of a chunk's stars against one visit before going to the next would read each coverage once. That turns the search inside out, and every alert's bytes rest on it.
- Storing what searches found needs a new stored format, which must be dropped whenever the history changes.
- Searching during the warm-up would read every history of a deep field before the node is ready.

**Test.** `CoverageIndexTest.norForItsFirstAlertAfterAStart` is expected to fail.
