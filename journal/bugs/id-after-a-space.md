# id-after-a-space

**Found by** an independent test of files. An id after a comma and a space was refused as too large.

**Cause.** `Row.parse` counted digits from the first character, so a blank or a sign made a real.

**Fix.** Both are passed over first. `-0` stays a real, since an integer would lose its sign and change an alert.

**Test.** `OrdinaryCellsTest`.
