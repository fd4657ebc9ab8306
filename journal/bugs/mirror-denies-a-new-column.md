# mirror-denies-a-new-column

**Found** by an independent test, before the release of 4.0. A mirror that was out of touch answered 400 to a filter on a column that the cluster had declared since. A client that gets a 400 tries no other server.

**Cause.** A mirror checked with the cluster before a 404 or a 409, but an unknown name was taken for a mistake that no later state could mend.

**Fix.** Before it refuses a name in `where`, `orderBy`, `columns` or ADQL, it catches up. If it cannot, or if that brings a column, it answers 503. So a typing error at a mirror without an upstream is a 503 too, whose message names the error.

**Test.** `MirrorAloneEndToEndTest.whatItCannotVouchForIsUnavailable`.
