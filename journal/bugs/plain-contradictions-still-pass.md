# plain-contradictions-still-pass

**Found by** an independent test of the fixes to units and catalogues. Eleven remarks such as `All measurements in uJy` and `ra and dec in pixels` were passed over. [The counts](../claims-and-plain-remarks.md#a-blind-test) are with the design.

**Cause.** `Clause` took a unit beside `both`, `measurements`, `photometric` or a column's number for something else's, and `science flux` for another flux. `pixels` and `reference - science` counted as plain.

**Partly fixed.** The eleven are refused now. But a statement is held only against words that are known to contradict it, so `ra holds the declination` still passes under one, and wrong values are saved. A later pass added the columns that are said to be swapped, reversed, negated or squared, and [odd zero points](odd-zero-point-passes-a-statement.md). Refusing unknown words there too would leave no way in for harmless remarks. Some sound remarks, such as `mag is computed from flux`, are refused under a statement; a unit in the header lets them in.

**Cost.** `Column 7: uJy` and `science flux in uJy` are refused even if they speak of another column.

**Test.** `SurveyUnitsTest.aPlainContradictionIsRefusedWithOrWithoutAStatement` and `aRemarkThatTurnsAColumnOrGivesAnOddZeroPointContradictsAStatement`. `aRemarkThatRedefinesAColumnWithNoUnitIsRefusedUnderAStatement` is expected to fail. Its first two remarks are refused now, and have given way to others.
