# own-error-ignores-an-undeclared-flux

**Found by** an independent test of the operator's tools. With only `apFluxErr` declared, a table of `apFlux[uJy],apFluxErr` saved the error unconverted. So did `tFluxErr[-]` beside a declared flux.

**Cause.** An error's flux was looked for among the declared columns, and not among the table's. A dash counted as a unit.

**Fix.** All of the table's columns count as partners, both to give an error its unit and to refuse a pair of which only one has a unit.

**Cost.** A declared `apFlux` with no unit is now refused beside an undeclared `apFluxErr[uJy]`.

**Test.** `SurveyUnitsTest.soTheyDoIfOnlyOneIsDeclared`, and a row of `anOwnFluxAndItsErrorKeepOneUnit`.
