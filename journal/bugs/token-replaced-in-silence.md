# A mirror replaced its admin token without a word

**Found by** an independent test of mirrors.

**How it showed.** A group-readable `ingest.token` made it write both tokens anew, so the nightly backup was refused. A flipped bit ended every start with the name of an exception.

**Cause.** Any complaint about either file was taken for a first start.

**Fix.** It makes tokens only if `admin.token` is absent, and logs that. It never reads the other. An admin token that is damaged or open to others stops it with status 78 and the remedy. A node names a token file that is not text in the same way.

**Cost.** A mirror with such a token no longer starts until a person has mended or deleted it.

**Test.** `MirrorBehindEndToEndTest.noTokenIsReplacedAndABadAdminTokenIsNamed`.
