# manual-omits-where-the-rule-is-worse

**Found by** an independent test of the rule. Of stars 30 arcsec apart whose rows stray up to 1.9 arcsec from the first, recipe 2 split off 3.9% of the detections, and recipe 1 none.

**Cause.** That is the rule as stated: a detection is taken for certain only if no other is within 60 arcsec. But the manual's table had only cases that recipe 2 improved.

**Fix.** `association.md` gives that test's figure, which was not measured again. The rule stays, since a change would be a new recipe. There is no test, as no code changed.
