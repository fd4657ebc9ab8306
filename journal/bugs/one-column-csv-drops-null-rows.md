# one-column-csv-drops-null-rows

**Found by** an independent test of queries. Of three objects in `/v1/objects?format=csv&columns=lastFlux_g`, pandas, pyarrow and Astropy read one.

**Cause.** A row whose only cell is null was an empty line, which readers pass over. TAP's own writer quoted such a cell, and the writer of tables did not.

**Fix.** Both take their settings from one place.

**Test.** `CsvTableWriterTest`.
