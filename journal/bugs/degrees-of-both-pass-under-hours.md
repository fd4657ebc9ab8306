# degrees-of-both-pass-under-hours

**Found by** an independent test of the fixes to units and catalogues. Under `ra=h`, a file with `# ra and dec in degrees` was saved with its ra times 15.

**Cause.** `Claims` took degrees for those of the dec whenever a clause named the dec or positions.

**Fix.** They are so only if the clause also names hours, or names the dec without the ra. `ra, dec` names both.

**Cost.** Under `ra=h`, `# positions in degrees` is refused even if it speaks of other columns.

**Test.** `SurveyUnitsTest.degreesOfBothAnglesContradictHours`.
