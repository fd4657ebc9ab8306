# fits-blank-null-read-as-zero

**Found by** an independent test of input files. A blank integer in a FITS ASCII table was 0, also under `TNULL = ' '`.

**Cause.** STIL reads a blank as Fortran does, and ignores a blank marker.

**Fix.** A blank cell is null, with any marker or none. A resend is also tried [as release 5.0 read it](../claims-and-plain-remarks.md#resends).

**Test.** `CatalogReaderTest.aBlankIntegerInFitsTextIsNull`.
