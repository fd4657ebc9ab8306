# A remark on degrees and hours was refused

**Found by** an independent test of [the fix for remarks that share a unit](orientation-hides-a-remark-on-radians.md), which caused it. 4.0.0 takes these tables.

**How it showed.** A bare `ra` "may be in 'hours'" under `# exposure time in hours and coordinates in degrees`, or `# all angles in degrees (LST in hours)`.

**Cause.** Positions after "and", or all angles, were held to share the other subject's unit, though they had one of their own.

**Fix.** They do not if "in degrees" follows them.

**Beside it,** the same test found that [passing over a stated gain](unit-in-free-prose-passed-over.md) let four doubtful remarks through, such as `# flux before calibration, gain 1.6 e-/ADU`.
The gain is no longer passed over after "before", "convert", "be calibrated" or "image units".

**Cost.** A sound remark with such words before a gain is refused, until the flux states its unit. `# position, orientation in radians` and `# values in counts with gain 1.6 e-/ADU` still pass, as in 4.0.0.

**Test.** `RemarksTest`, with remarks of both kinds.
