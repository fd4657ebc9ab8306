# radius-unit-in-its-own-name-ignored

**Found by** an independent test of input files. `--columns radius=R25_kpc` stored kpc as arcsec.

**Cause.** A name declared only the angles that are spelt out, and the scan for doubts skips the columns that are read.

**Fix.** `NameDeclarations` knows lengths and pixels in a radius's name, which are then refused, and `amin` and `asec`, which are converted.

**Test.** `CatalogReaderTest.aNamedRadiusThatIsNoAngleIsRefused` and `aRadiusHasTheAngleInItsName`.
