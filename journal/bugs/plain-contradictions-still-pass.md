# plain-contradictions-still-pass

**Found by** an independent test of the fixes to units and catalogues. Remarks such as `All measurements in uJy`, `flux in Crab` and `ra holds the declination` were passed over, and the values were saved as they stood.

**Cause.** A survey's statement was held only against words that are known to contradict it, and no such list is whole.

**Mostly fixed.** The lists grew first, and took in [odd zero points](odd-zero-point-passes-a-statement.md). Then the rule was turned round for the sentences that matter: one that says what a column is, or is in, is refused unless its words are known to agree (`Definition`). [The design](../claims-and-plain-remarks.md#definitions) has the counts.

**Still open** for a remark that changes a meaning in the very form of a harmless one. `dec measured from the pole` differs from `dec measured from the stack` only in what its words mean. To refuse every unknown word there refuses 12 of 103 harmless remarks and 17 of 78 ordinary ones, after the very `skytile units` that each refusal advises. Remarks in other scripts name no column that we know, and pass too.

**Cost.** A sound definition in rare words, such as `flux is dodgy`, is refused even under a statement. So are `Column 7: uJy` and `mag is computed from flux`. A unit in the header, or `--unit`, lets each in.

**The earlier expected failure was half unfair.** It asked that `flux includes the host` be refused. That remark contradicts no unit, zero point, frame or time scale, though it may mean that the flux is no difference flux. It was first moved among those that must be taken. A second reader found that no promise decides it, so no test now asks for either answer. Its other remark, `ra holds the declination`, is refused.

**Tests.** In `SurveyUnitsTest`: `aRemarkThatRedefinesAColumnIsRefusedWithOrWithoutAStatement`, `aUnitThatNoListHasContradictsAStatementHoweverItIsPut` and `theSurveysStatementLetsInEveryHarmlessRemark`. `aRemarkThatRedefinesAColumnInPassingIsRefusedUnderAStatement` is expected to fail.
