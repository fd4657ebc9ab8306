# survey-unit-splits-a-pair

**Found by** an independent test of input files. Under `flux=nJy`, a bare `flux` of 52 beside `fluxErr[uJy]` of 1.4 was saved as 52 ± 1,400.

**Cause.** The check of pairs took the survey's unit for the column's own.

**Fix.** `Binding.checkPaired` refuses a pair if one column has only the survey's unit, and the other states one that neither has. That also covers `ra` and `dec`, and a coverage's corners.

**Test.** `SurveyUnitsTest.theSurveySplitsNoPair`.
