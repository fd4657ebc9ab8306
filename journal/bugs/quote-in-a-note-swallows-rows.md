# quote-in-a-note-swallows-rows

**Found by** an independent test of watchlists. Two ditto marks swallowed the rows between them.

**Cause.** A quoted value may span lines.

**Fix.** One that has a row's separators, and two numbers past its first line, refuses the file. Forbidding all such values would refuse real notes.

**Test.** `WholeOrRefusedTest`.
