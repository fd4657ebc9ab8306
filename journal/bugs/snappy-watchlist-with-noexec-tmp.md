# snappy-watchlist-with-noexec-tmp

**Found by** an independent test with a temporary folder in which programs may not run. A watchlist in Snappy could not be read.

**Cause.** Snappy is native code that is unpacked there. The option that a node names for Zstandard did not move it, and nothing caught its `Error`.

**Fix.** `NativeCodecs` loads both from that one folder. A failure is `Unavailable`, with the cause and the option, since the file is not at fault and another node may read it.

**Test.** `NativeCodecsTest`.
