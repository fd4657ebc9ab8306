# gzip-members-overflow-the-stack

**Found by** [the audit of parsers](../what-strangers-can-cost.md). A watchlist of 400,000 empty gzip members got a 500, and wrote an error to the log.

**Cause.** The JDK's reader calls itself for each empty member. It also takes a later member whose header is damaged for the end of the file.

**Fix.** Bodies and public tables are unpacked by Commons Compress, through `Gzip`, which does neither. Bytes after the last member are now refused.

**Tests.** `HostileTablesTest.anyNumberOfGzipMembersIsRead`, `HttpServerTest.aGzipBodyWhoseSecondMemberIsDamagedIsRefused`.
