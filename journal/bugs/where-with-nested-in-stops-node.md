# where-with-nested-in-stops-node

**Found by** an independent test of streams. Twenty streams whose legal `where` compared one long `IN` list with 251 values ended a node.

**Cause.** `IN` and `BETWEEN` compiled their left side once for each comparison, and a list of ids counts as one step however long it is. So a filter that was charged 1 MB held 100.

**Fix.** The compiler keeps each node's term, and uses it again. Memory now follows the text's length, which is what is charged. Each use still counts its steps, since each is still run, so the same conditions are accepted as before.

Charging for the copies would also have been safe, but would have let one short text take most of the memory for filters.

**Test.** `WhereTest.aListIsHeldOnceHoweverOftenItIsCompared`.
