# later-comment-drops-rows

**Found by** an independent test of files. The same through `ingest`.

**Cause.** See [repeated-header-drops-rows](repeated-header-drops-rows.md).

**Fix.** The same.

**Test.** `WholeOrRefusedTest`.
