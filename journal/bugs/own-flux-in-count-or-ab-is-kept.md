# own-flux-in-count-or-ab-is-kept

**Found by** an independent test of the fixes to units and catalogues. `templateFlux` in `count`, `ph` or `AB` kept its numbers, and `templateFlux[mag(AB)]` in CSV was saved as null.

**Cause.** Units were looked up in the list of words for prose, which leaves out short words with other senses. A title with nested brackets is all name, so it matched no column.

**Fix.** `Conversion` also knows the short units. `DeclaredBinding` refuses such a title if it would hide a declared column. Titles are split as before, since resends depend on that.

**Test.** `SurveyUnitsTest.anOwnColumnOfFluxesIsConvertedOrRefused` and `anOwnFluxAndItsErrorKeepOneUnit`.
