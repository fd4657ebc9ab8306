# Another subject hid a remark on radians

**Found by** an independent test of [the change that let sound remarks pass](unit-in-free-prose-passed-over.md), which caused it. 4.0.0 reads these tables wrongly too.

**How it showed.** Under `# position and orientation in radians` a bare `ra` was saved as degrees, and under `# flux to be converted from e-/s into nJy` a bare `flux` as nJy.

**Cause.** One other subject excused a whole clause, and a conversion from `e-/s` was taken as done, whatever its tense.

**Fix.** No subject excuses a clause that joins it to positions or coordinates, or speaks of all angles. A conversion from `e-/s` that is still to be made raises a doubt.

**Cost.** `# telescope position and rotation in rad` is refused too, until `ra` states its unit. So are, as before, some sound remarks that 4.0.0 took, such as `# flux converted from ADU to nJy` and `# trail angle in radians`. The changelog has the upgrade step.

**Test.** `RemarksTest`, with remarks of both kinds.
