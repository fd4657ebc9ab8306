# vizier-several-tables

**Found by** an independent test of files. A catalogue's second table was read as bad rows of its first.

**Cause.** A text was always one table.

**Fix.** `VizierText` cuts it at each `#Table` comment, and the tables are chosen as a VOTable's are. The body of an upload is still one table.

**Test.** `MeaningTest.viziersTextHoldsSeveralTables`.
