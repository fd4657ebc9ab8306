# chip-deadline-drops-a-sealed-chip

**Found by** an independent test of feeding. Under `--chip-deadline`, a stray `tmpkqw7bzaf.csv` cost an exposure its sealed chip 7, and `e2-header.xml` chip 2.

**Cause.** The last number in the name of any unsealed table was taken for a late chip.

**Fix.** A chip is late only if it is listed and has no sound file. An exposure goes without chips only if each file's rows are of the chip that it is named for.
The stray table holds the entry, and the message names it. Passing it over lost, since it may be the second file of a chip.

**Cost.** A writer that dies in a temporary file named like a table holds the queue until that is deleted.

**Tests.** `WholenessTest.aDigitInAStrayNameGivesUpNoSealedChip`, `WholenessModelTest`.
