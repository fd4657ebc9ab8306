# Copying a token as the guide said stopped all uploads

**Found** by an independent test of the operator's guides. Root copied a rotated token with `rsync -p`. Every upload then got a 500, and health stayed green.

**Cause.** `-p` keeps the mode and not the owner, so the node's account could not read the file. The node reads it at each request, and only its start checked that it could.

**Fix.** The guide gives `-og --chown`, for a rekey's copies too. A node that cannot read the file answers 503 and names it, is not ready, and raises `skytile_uploads_refused`.

**What lost.** Going on with the tokens that were read last would keep the night running. It would also keep a leaked token alive after its owner had retired it.

**Test.** `TokensTest.aFileThatCannotBeReadIsAFaultOfTheNodeThatNamesIt` and `UnreadableTokenEndToEndTest`.
