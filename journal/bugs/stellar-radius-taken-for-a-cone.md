# stellar-radius-taken-for-a-cone

**Found by** an independent test of input files. A bare `radius` with the UCD `phys.size.radius`, described as in solar radii, became a cone.

**Cause.** A radius's UCD was not checked, and the list of doubts had no stellar units.

**Fix.** A physical UCD with no angular unit makes it no radius on the sky. Solar and planetary radii are among the doubts.

**Test.** `CatalogReaderTest.aStarsRadiusIsAColumnLikeAnyOther` and `aRadiusThatTextDoubtsMayBePassedOver`.
