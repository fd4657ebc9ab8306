# later-header-with-moved-names-misread

**Found by** an independent test of joined files. Rows under some later headers were read under the first.

**Cause.** A later header that is no comment was judged only by the cells that are read, and only if all of those were text. So it was a mere bad row if one was empty, if the known names had moved to other columns,
or if it had `l` and `b`. A header of one comment for each column was not seen at all.

**Fix.** `WordedLine` keeps a line's cells until two measurements show that it is a row, and `LaterHeaders` judges the whole line. It also follows numbered lists of columns.
A list counts only if it has every known column, each with no sentence after it, so numbered remarks stay remarks.

**Cost.** Each row's cells up to its second measurement are copied once more.

**Test.** `TextRowsTest.aLaterHeaderIsRefusedWhereverItsKnownNamesHaveMoved` and `aListOfColumnsThatAgreesAndNumberedRemarksChangeNothing`.
