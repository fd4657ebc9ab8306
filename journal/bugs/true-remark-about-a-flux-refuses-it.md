# A true remark about a flux refused its table

**Found by** an independent test of uploads, before the release. Twelve harmless remarks, such as `Fluxes are on the AB system, in nJy` and `HA in hours`, got a 400. Release 4.0.0 took them.

**Cause.** [The new word lists](unit-in-free-prose-passed-over.md) count `AB`, `relative` and `percent` wherever they stand, and knew too few other subjects.

**Fix.** Those phrases and subjects are now known. Dropping the words lost, since `flux relative to the reference star` would pass.

**Cost.** None. It remains a heuristic, which will refuse other harmless remarks.

**Test.** `RemarksTest` has the twelve, and six near them that must still be refused.
