# damaged-gzip-saved-short

**Found by** an independent test of uploads. Damage at a later member's header was taken for the end.

**Cause.** The JDK's reader does that.

**Fix.** `TableFile` uses `Gzip.unpacking`, as requests do, which uses all of its input or fails.

**Test.** `WholeOrRefusedTest`.
