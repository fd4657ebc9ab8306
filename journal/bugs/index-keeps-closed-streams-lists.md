# index-keeps-closed-streams-lists

**Found by** reading the [filter index](../filter-index.md), before any release had it. Twelve lists of 250,000 rows filled a node's 384 MiB. Then their readers
opened each again before they closed it, as after a dead link. The live heap grew from 424 to 630 MB.

**Cause.** The index keeps the first of equal checks until the last of their filters has gone. Each later filter had its own copy, and only those were counted.

**Fix.** Equal lists and regions share one condition from the moment they are read (`SharedConditions`).

**Test.** `FilterIndexTest.equalListsShareTheirMemory`.
