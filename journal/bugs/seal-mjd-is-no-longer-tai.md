# seal-mjd-is-no-longer-tai

**Found by** an independent test of the fixes to units and catalogues. Under `units mjd=UTC`, the time of `seal --mjd` was converted from UTC, while the manual and `skytile units` said that `--mjd` is always TAI.

**Cause.** `seal` writes the number into the manifest, whose time [has the survey's scale](manifest-time-ignores-the-surveys-scale.md). Its help said so, and those two texts did not.

**Fix.** Both now except `seal`. It does not convert, since it asks no cluster for the survey's scale.

**Test.** None, as only words changed.
