# odd-zero-point-passes-a-statement

**Found by** trying a lead on a real node. After `skytile units flux=nJy`, tables with `# MAGZP=0`, `# ZP = -25`, `# zeropoint = 48.6` or a column `magzp` of zeros were saved as nJy.

**Cause.** Only a number between 8 and 40 counted as a zero point, so that its error or its count of stars would not.

**Fix.** A number that directly follows a zero point's own name counts whatever it is, unless the clause speaks of an error or a correction.

**Cost.** A placeholder such as `MAGZP = -99` is refused too. A unit in the header lets it in.

**Test.** `SurveyUnitsTest.aRemarkThatTurnsAColumnOrGivesAnOddZeroPointContradictsAStatement`, and the two that follow it.
