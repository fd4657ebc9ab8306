# pandas-range-index

**Found by** an independent test of files. Sources 101 to 103 were saved as 0 to 2.

**Cause.** pandas keeps an evenly spaced index only in a note of the Parquet footer.

**Fix.** `PandasIndex` makes it a column. If the note counts other rows than the file has, that column is refused when used.

**Cost.** Such a file that was saved before is now a conflict; `--column source=` repeats the old reading.

**Test.** `MeaningTest`.
