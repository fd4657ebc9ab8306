# repeated-header-drops-rows

**Found by** an independent test of uploads. Three NumPy files joined with `cat` lost all but the last, with a 201.

**Cause.** The last comment that named the columns was the header, and all above it a title. Commas were also tried over the whole start
before any other separator, so a note could be taken for the header.

**Fix.** `CsvHeaderSearch` stops at the first row that fits a line of names, under any separator, and the header is above it. A row above the
header refuses the file. So does a later header with another order, name or unit, commented or not, and a second ECSV or IPAC header: as a bad row
it could be skipped, and the rows under it misread.

**Wrong guesses.** A first fix called a line a row if half its values were numbers, which missed tables with many columns of text. `CsvShape`
looks at the known columns alone. A later comment with as many words as the header was at first always a header, and the property test found a
remark that was refused. Words such as "and" now mark prose.

**Cost.** A title whose known columns would be mostly numbers is refused, as are two comments that could each be the header.

**Test.** `TextRowsTest`, `WholeOrRefusedTest`.
