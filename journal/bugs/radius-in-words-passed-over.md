# radius-in-words-passed-over

**Found by** a reading of the watchlist's column names. With `radius=5`, a table with the column `radius_degrees` selected cones of 5 arcsec, and nothing said so. Without that parameter it was refused.

**Cause.** Only the short forms, such as `radius_deg`, were names of the radius. Any other column is passed over, as a catalogue's many columns must be.

**Fix.** The same three units are known in full and in the plural. In the name of a position, `arcminutes` and `arcseconds` now declare a unit too.

**What lost.** Taking every name that begins with `radius`. In a catalogue, `radius_mas` or `radius_rsun` is the star's own, and the default is then what was meant.

**Cost.** A table with both `radius_arcsec` and `radius_degrees` is refused, as one with two short forms was.

**Test.** `WatchlistReaderTest.anglesAreReadAsPeopleWriteThem`.
