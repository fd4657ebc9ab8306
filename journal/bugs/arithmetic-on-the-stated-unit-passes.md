# Arithmetic on the stated unit passes

`arithmetic-on-the-stated-unit-passes`. **Found by** an independent test of [the rule for definitions](plain-contradictions-still-pass.md). Under remarks such as `flux in nJy/arcsec2`, `ra in deg/15` and `Errors are variances`, the values were saved as they stood.

**Cause.** A unit was read without what stood around it, so a part of an expression agreed with the survey. And `errors` and `uncertainties` named no column.

**Fix.** `Claims` takes a unit of flux or angle with its operator, power, divisor or function, and such a unit agrees with none. `Definition` refuses a multiple of degrees or days, and reads on after `units of`. Errors of nothing else are the flux's, and may not be variances, relative, or of several sigma, also after a colon.

**Also fixed.**

- `tFlux_uJy,tFluxErr` kept an error whose unit nobody stated. `OwnFluxes` now heeds a unit in a name, and refuses that pair. An export is exempt, since it has the saved values.
- `Flux from PSF-fitting` was refused without a statement, because an ending that doubles a letter was not taken off. Some words of photometry are also new in `PlainWords`.

**Cost.** An image's `BUNIT = 'nJy/pixel'` above a sound table is now refused, as its `uJy` was. A unit in the header lets it in. What `errors` may not be is a list, since most remarks with that word are about a run. So other words there still pass, as part of the open bug.

**Tests.** In `SurveyUnitsTest`, the new lines of the redefining, ordinary and plain remarks, and the cases of `tFlux` in `anOwnFluxAndItsErrorKeepOneUnit` and `soTheyDoIfOnlyOneIsDeclared`.
