# astropy-table-equinox-is-ignored

**Found by** an independent test of clients. `SkyCoord.to_table()` in FK5 at J1975 was saved 1,257 arcsec off.

**Cause.** Only scalars of Astropy's `meta` were read, and an equinox is a `Time`.

**Fix.** An equinox or an `mjd` that is a `Time` is read, and so are the `keywords` of a table that came from IPAC.

**Cost.** In FITS, Astropy writes such a table's frame and drops its equinox. J1975 and J2000 then look alike, so both are refused unless `EQUINOX` or `--unit` says which.

**Test.** `MeaningTest`.
