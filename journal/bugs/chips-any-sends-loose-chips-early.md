# chips-any-sends-loose-chips-early

**Found by** reading the watcher's rules. Under `--chips any` it sends a finished `e7-chip0.csv` at once, and `e7-chip1.csv` then gets a 409.

**No rule can tell.** Take a night in which only chip 0 gives a file, and one in which chip 1's is late. Up to that file's arrival the folder is the same, and it may be late by any time. Whatever sends the first in time sends the second short.

**What lost.** The last exposures' chips are the very list that the option waives. The next exposure's first file proves nothing, since chips are reduced side by side, and the night's last exposure has none.
A subfolder has a marker or a rename for all its files, and so has no such doubt.

**Fix.** With no list, loose chips wait for a [seal](../seals.md) of them all, `e7.done`, or for `--settle`.

**Test.** `SealTest.looseChipsNeedAListOrASealOfThemAll`.
