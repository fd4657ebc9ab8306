# tap-order-by-takes-the-wrong-column

**Found by** a comparison with DuckDB. `SELECT TOP 1 *, ABS(lastFlux) AS score FROM objects ORDER BY score DESC` was ordered by the table's `score`.

**Cause.** Names were made distinct from left to right, so the alias became `score_2`, and a key was then looked up among those names. A name that we made up, such as `dist`, could hide a declared column in the same way.

**Fix.** Aliases claim their names first, then the table's columns, and then made-up names. `ORDER BY` resolves in that order too. Two aliases of one name are refused as a key, and so is an alias inside an expression, where SQL would silently take the table's column.

**Test.** `AdqlQueryTest.aNameInOrderByIsTheColumnThatTheAnswerHasUnderThatName`, on random lists whose names collide.
