# watcher-ends-on-parquet-without-a-usable-tmp

**Found by** an independent test of the watcher with an unusable temporary folder. The first Parquet file ended it.

**Cause.** See [snappy-watchlist-with-noexec-tmp](snappy-watchlist-with-noexec-tmp.md).

**Fix.** The same. The watcher waits, and says why.

**Test.** `NativeCodecsTest`.
