# zero-bytes-in-csv-skipped

**Found by** an independent test of damaged files. A page of zeros dropped rows, and gave one star another's flux.

**Cause.** Every character up to the space counted as a blank.

**Fix.** A zero refuses the whole file, in CSV, ECSV and IPAC. A bad row would not do, since `badRows=skip` would then save the exposure short.

**Cost.** One more pass over each field, which was not timed.

**Test.** `TextRowsTest`, `WholeOrRefusedTest`.
