# text-on-a-boundary-line-ignored

**Found by** an independent test of uploads. A row that was glued to the closing multipart boundary was lost, with a 201.

**Cause.** The MIME parser skips the rest of any line that begins with a boundary, and shows it neither as content nor as epilogue. The same held for the other boundaries.

**Fix.** `BoundaryLines` watches the bytes on their way to the parser, and allows only dashes and blanks there.

**Cost.** One more pass over a multipart body, which was not timed.

**Test.** `CoverageUploadTest.noRowIsLostOnTheLineOfABoundary`.
