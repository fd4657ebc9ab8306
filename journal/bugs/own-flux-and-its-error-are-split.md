# own-flux-and-its-error-are-split

**Found by** an independent test of the fixes to units and catalogues. `templateFlux[uJy],templateFluxErr` with 50 and 2 was saved as 50000 and 2. No release had this.

**Cause.** [The conversion of own columns](own-flux-column-keeps-its-unit.md) took each column alone.

**Fix.** In `OwnFluxes`, an error with no unit, named as its flux with `Err` or `Error`, takes that flux's unit, as `fluxErr` does. Any other likely pair, such as `apFlux[uJy],apFluxSigma` or `apFlux,apFluxErr[uJy]`, is refused if one is converted and the other has no unit. Those do not share a unit, since a sigma may be a significance.

**Cost.** Pairs are known only by their names. A bare column with an unrelated name keeps its numbers, as the manual says.

**Test.** `SurveyUnitsTest.anOwnFluxAndItsErrorKeepOneUnit`.
