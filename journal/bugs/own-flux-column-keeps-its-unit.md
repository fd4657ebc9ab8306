# own-flux-column-keeps-its-unit

**Found by** an independent test of input files. `flux[uJy]` was converted and `templateFlux[uJy]` was not, so a star that rose by 2% passed as 3 magnitudes up.

**Cause.** A survey's own columns had no conversion.

**Fix.** `Conversion.ofOwn` converts a real column that states a unit of flux: to nJy, or to the unit in its declared name. What cannot be converted is refused. Refusing all lost, since a FITS file's `TUNIT` has no way round it. A bare column is left alone, since a name does not show that it is a flux. A resend is also tried [as release 5.0 read it](../claims-and-plain-remarks.md#resends).

**Cost.** In a survey that sent such a column to 5.0, earlier exposures keep the old unit.

**Test.** `SurveyUnitsTest.anOwnColumnOfFluxesIsConvertedOrRefused`, and `UnitsEndToEndTest.whatRelease5SavedUnconvertedIsStillARepeat`. One case of `DeclaredColumnsTest` expected `psfFlux [uJy]` unconverted, which the corrected contract forbids, and now expects nJy.
