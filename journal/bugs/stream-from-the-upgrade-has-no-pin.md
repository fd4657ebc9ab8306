# A stream that read through the upgrade resumed on a replaced catalogue with no word

**Found by** an independent test of [the fix for replaced catalogues](stream-resumes-on-a-replaced-catalog.md).

**Cause.** Whether digests get their pin was settled when the connection opened. A rolling upgrade moves streams to upgraded nodes before the cluster has the feature level, so theirs never got one.

**Fix.** Each mark asks for the level anew.

**Test.** `CatalogPinTest`.
