# one-column-comment-header

**Found by** an independent test of files. A list of ids under `# objectId`, as NumPy saves it, was refused.

**Cause.** A comment was a header only if it had two known names.

**Fix.** Where no line has two, the same search is made for one.

**Test.** `TextRowsTest.aListOfIdsMayHaveItsHeaderInAComment`.
