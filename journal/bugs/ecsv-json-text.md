# ecsv-json-text

**Found by** an independent test of files. A name from SIMBAD came back in quotes.

**Cause.** Astropy writes a column of Python objects as JSON, and its `subtype` was ignored.

**Fix.** `CsvRows` takes the text of a JSON string, and `null` for an empty cell.

**Test.** `OrdinaryCellsTest`.
