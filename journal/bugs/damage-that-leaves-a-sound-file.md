# damage-that-leaves-a-sound-file

**Found by** an independent test of damaged files. A file that was cut or partly zeroed was saved short, or with wrong values.

**What could be told, and is now refused.**

- A bgzip file that is cut between members lacks the empty block with which bgzip ends.
- A zeroed sector of a FITS table passed if it held under 512 bytes of whole rows, as it does unless the rows' width divides it. The run is now measured in bytes. Two zeroed rows at a table's end are refused too, since the rest of that sector is padding.

**What no reader can tell.** A reader sees only bytes. If damage to one sound file gives the bytes of another, it must treat both alike, and the other must be read.

- The first n lines of a CSV are the file that the same writer makes of n - 1 rows. The format has no count and no end mark.
- `1,2.7` is `1,2.75` cut short, and also a whole last line. RFC 4180 lets that line go without its end, editors and `"\n".join` write it so, and 3.0.0 read it. Refusing it would stop sound pipelines. The watcher, which may meet a file that is being written, does wait for the line end.
- The first members of a gzip file are a gzip file, and the first blocks of an Avro file are an Avro file. Neither counts its parts.
- Zero is a value of every FITS number, so zeros that cover no whole row are a table with zeros in those cells. One row of zeros is a source at ra 0, dec 0.

Only something outside the rows settles these: a marker, a rename, `DATASUM`, or a format with an end, such as Parquet.

**A limit of files without a seal.** A [seal](../seals.md) has each file's hash, and the watcher wants one by default.

**Tests.** `TextRowsTest.aBgzipFileEndsWithItsEmptyBlock`, `MeaningTest.noSectorOfZerosIsTakenForRowsWhereverItFalls`, `SealTest.aTableThatIsCutAnywhereWaits` and `CopyModelTest`.
