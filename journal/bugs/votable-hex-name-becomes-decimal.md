# votable-hex-name-becomes-decimal

**Found by** an independent test of files. The name `0x1F` came back as 31.

**Cause.** Every cell was tried as a hexadecimal integer.

**Fix.** A name is one only in a field of integers.

**Test.** `MeaningTest`.
