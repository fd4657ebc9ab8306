# between-across-ra-zero

**Found by** a review of filters. `ra BETWEEN 350 AND 20` passed nothing, and `ra BETWEEN -10 AND 10` half of what was meant.

**Cause.** That is what SQL says.

**Fix.** Fixed bounds in the wrong order, or for `ra` outside 0 to 360, are refused. Wrapping them would make one filter mean another thing in a database.

**Test.** `WhereTest`'s table of mistakes.
