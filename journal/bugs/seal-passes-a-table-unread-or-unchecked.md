# seal-passes-a-table-unread-or-unchecked

**Found by** a reading of the watcher. Each of these saved an exposure short.

| input | cause | now |
| --- | --- | --- |
| `e1.done` lists `e1-chip0.csv` and `e1-chip1.csv.gz` | The names make two entries, and the second was only hashed | It waits, and asks for a subfolder |
| `e1.done` lists `e1/3.csv.bz2` | It is not named as a table, so it was only hashed | The seal is refused, unless it lists `e1/3.csv` too |
| `e1.done` lists `e1/0.csv` and `e1/1.dat` | The same | The seal is refused, since the name is that of a chip with no table. A crashed chip's `1.log` passes |
| `3.csv.done` is a copy of `2.csv.done`, and `3.csv` is cut | Any whole seal of that name vouched for the file | A table's seal must list it |
| Plain `ingest` of sealed chips and one that is cut and has no seal | A file that the user names counts as finished | All of an exposure's chips have seals, or none |

**Tests.** `SealTest.aSealedTableThatWouldNotBeReadHoldsItsEntry`, `aSealedChipInAFormatThatIsNotReadHoldsItsEntry` and `aSealSpeaksOnlyForWhatItLists`, and `FilesTest.anUnsealedChipAmongSealedOnesIsUnfinished`.
