# multipart-preamble-drops-a-part

**Found by** an independent test of uploads. A body that began with a byte-order mark lost its first part, with a 201.

**Cause.** The mark hid the first boundary, and MIME passes over all before the first boundary and after the last.

**Fix.** Text in either place is refused if it holds a boundary, a part's header or a digit, or is over 4 KiB. The sentence that mail libraries put there is still allowed.

**Test.** `CoverageUploadTest`.
