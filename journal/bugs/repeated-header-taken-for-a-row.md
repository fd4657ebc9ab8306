# repeated-header-taken-for-a-row

**Found by** a comparison with 3.0.0 on earlier test files. Files that were joined under `# id,ra,dec` were refused: the second header "may be a comment or a row".

**Cause.** A comment with a row's width may be a row whose first value begins with `#`, if the first column takes any text. That check did not ask whether it was the header. The seeded test of joined files skips bad rows, and so hid it.

**Fix.** A comment that repeats the header is no row.

**Test.** `WholeOrRefusedTest.joinedFilesUnderOneCommentedHeaderKeepAllTheirRows`.
