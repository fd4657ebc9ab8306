# other-columns-unit-refuses-the-catalog

**Found by** an independent test of input files. The manual's catalogue, with `radius` and `distMpc`, was refused.

**Cause.** A unit in any other column's title put the radius in doubt.

**Fix.** Lengths, pixels and mas are usual in other titles, as magnitudes are, and raise no doubt there. In remarks they still do.

**Test.** `CatalogReaderTest.otherColumnsKeepTheirUnitsAndLeaveTheRadiusAlone`.
