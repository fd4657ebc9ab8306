# row-of-totals-read-as-a-cone

**Found by** a run on variants of sample files. A spreadsheet's last row, `Total`, became a cone if its sums were a valid position.

**Cause.** It has the form of any other row.

**Fix.** A row of text is a bad row if it has such a label and its position is the sum of those above it. The label alone would refuse a star called Total, and the sums alone the third of `1,2`, `3,4` and `4,6`.

**Test.** `WholeOrRefusedTest.aRowOfTotalsIsNoCone`.
