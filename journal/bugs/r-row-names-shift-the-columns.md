# r-row-names-shift-the-columns

**Found by** an independent test of CSV files. R's `write.table` begins each row with a name, for which its header has no column, and rows were saved with each value in the next column.

**Cause.** Such a row is too long, and so a bad row. But where its last value is empty it passed for a row that ends with a separator.

**Fix.** `RowNames` looks at the first 100 rows. If most have one value too many, and begin with what R would write there, the file is refused with the remedy. R's names are distinct, and are quoted or count from 1.

**What lost.** Reading the first value as a name, as pandas does. `1,10,2,3,4,` under five names can be either, and a guess would shift the other kind.

**Cost.** A table whose rows end with a separator, while its header does not, is refused if it begins with quoted or counted ids, unless its last column is a position.

**With spaces and no quotes,** rows with an empty column have the header's width. Release 5.0 saved them shifted. But R leaves just one space too many in each, so that is now refused too, if the first values count.
A table with a stray space in each row is still taken if its first column is named as an id, and its second value is a real or its last column is a flux or a position. R would have written that only for ids that are reals, or for no measurement at all.

**Test.** `RowNamesTest`.
