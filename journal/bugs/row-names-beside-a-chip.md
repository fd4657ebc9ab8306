# row-names-beside-a-chip

**Found by** trying a lead on a real node. Under `chip ra dec rb flux fluxErr`, with `rb` empty, the row `1 5 10.5 20.5  300 4` was saved at RA 5 and Dec 10.5. R writes that with spaces, no quotes and row names.

**Cause.** [The guard](r-row-names-shift-the-columns.md) excused any table that begins with an id and ends with a flux, since R's empty value would then be the flux. That holds only if the spare space is at the row's end.

**Fix.** That excuse needs the space to be there. A table that begins with the chip is excused only if the space is at an end and a real follows its ids, since a row's name would otherwise be taken for the chip. R's tables with commas or tabs and an unnamed first column were read rightly, and still are.

**Cost.** A sound table whose chips count up row by row, with one doubled space in each, is refused. A resend is not.

**Test.** Four more cases in `RowNamesTest.rowNamesShowBetweenSpacesWithoutQuotesToo`.
