# parquet-long-name

**Found by** an independent test of files. A name of 75 bytes was refused, with a limit of 1,024 in the message.

**Cause.** Parquet's bound on the text of a number applied to names too.

**Fix.** Names have the stated limit. Their sum is bounded, so a dictionary cannot multiply them for free.

**Test.** `OrdinaryCellsTest`.
