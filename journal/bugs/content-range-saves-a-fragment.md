# content-range-saves-a-fragment

**Found by** an independent test of uploads. A `PUT` of the first range of a table was saved as the whole exposure.

**Cause.** The header was not looked at.

**Fix.** `BodyReader` refuses it for every body, and `Part` for every part.

**Test.** `CoverageUploadTest`.
