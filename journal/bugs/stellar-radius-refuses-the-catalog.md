# stellar-radius-refuses-the-catalog

**Found by** an independent test of input files. A table of stars with `Radius` in `solRad` had no way in.

**Cause.** The column was bound as the cone's, by its name.

**Fix.** Unless the user named it or its unit, a radius that cannot be read as an angle is an ordinary column, and a note says so. `--columns radius=` says the same.

**Test.** `CatalogReaderTest.aStarsRadiusIsAColumnLikeAnyOther`.
