# A remark on degrees and hours was refused

**Found by** an independent test of [the fix for remarks that share a unit](orientation-hides-a-remark-on-radians.md), which caused it. 4.0.0 takes these tables.

**How it showed.** A bare `ra` "may be in 'hours'" under `# exposure time in hours and coordinates in degrees`, or `# all angles in degrees (LST in hours)`.

**Cause.** Positions after "and", or all angles, were held to share the other subject's unit, though they had one of their own.

**Fix.** They do not if "in degrees" follows them.

**What stays.** Another test wrote 45 sound remarks of this kind, and 17 are refused until the columns state their units, such as `# time in hours and coordinates in decimal degrees`. `# position, orientation in radians` still passes, as in 4.0.0.

**Test.** `RemarksTest`, with remarks of both kinds.
