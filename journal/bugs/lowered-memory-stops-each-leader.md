# lowered-memory-stops-each-leader

**Found by** reading the manual's caveats, and then shown: 400,000 detections were saved at 1024 MiB, the nodes were started with 512, and each that led exited with 78.

**Cause.** The resolver threw on the control thread at any exposure past the limit on uploads. That limit leaves room for all other work at once, so it was also far too careful. Followers, and a voter that works out a lost decision, had no check at all.

**Fix.** One check, where any node reads an exposure's rows (`Payloads.exposure`). It allows twice the limit on uploads, as a mirror always has. Past that the rows are unavailable on that node, with the setting named, and no process ends.

**What is left.** If every voter is too small even for that, alerts wait until one has more. Nothing is lost.

**Test.** `LoweredMemoryEndToEndTest`.
