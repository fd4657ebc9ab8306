# wide-chip-blocks-all-alerts

**Found by** an independent test of answers. One chip from RA 0 to 90 got a 201. 130 exposures later, every stream was cut for ever at one alert, with "its corners are 90 degrees or more apart".

**Cause.** cos 90° is 6e-17, so ingest accepts the chip. `Gaps`, which only saves work, worked the corners out again by a quick series, and passed them to the same validating constructor. Rounded the other way, they failed.
The limits on the shortest edge and the sharpest corner had the same gap.

**Fix.** `Gaps` turns the normals of the very outline that ingest accepted, by the same arithmetic. It cannot fail for a saved chip, so a survey that is stuck goes on, and no limit changes. The quick series still picks the cells, with slack.

Catching the exception and giving the gaps up would have worked too, but would have left two opinions of what a chip is.

**Cost.** Exact sines for each chip that touches a cell which still has gaps. Not measured apart.

**Test.** `CoverageIndexTest.theStrangestLegalChipsGiveTheLimitsOfTestingEveryChip` bisects each of the three rules to the last legal bit.
