# radius-in-light-years-taken-for-arcsec

**Found by** trying a lead on a real node. `catalog add` stored radii as arcsec under `# radius in ly`, `# radius (AU)`, `# radius [km]` and six like them, and from a column `r_lyr`. A unit in the header or in a line of units was noticed.

**Cause.** The lists of lengths lacked these spellings.

**Fix.** They have them. `ly`, `lyr`, `au` and `km` count only after `in` or `radius`, since remarks also name RR Lyr and AU Mic. It is still a list, because [the reverse rule refused most watchlists](unit-in-free-prose-passed-over.md).

**Test.** `CatalogReaderTest.aRadiusThatARemarkCallsALengthIsNotTakenForArcsec`.
