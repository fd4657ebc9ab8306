# avro-doc-before-name-is-of-no-column

**Found by** an independent test of the fixes to units and catalogues. fastavro's `parse_schema` writes a field's `doc` before its `name`. Under a statement, `PSF fit [uJy]` on the flux was then passed over, and `flux of the sky in ADU` on another column refused the file.

**Cause.** `FileText.addJson` learnt the column only when it met the name.

**Fix.** A first pass finds each object's name.

**Cost.** JSON in metadata is parsed twice.

**Test.** `JsonDescriptionsTest`.
