# A proxy's 200 counted as saved

**Found** by an independent test of `ingest`. A proxy went into maintenance after the first of 40 uploads, and answered 200 with a line of
text. `ingest` reported 40 saved and exited 0.

**Cause.** `Outcome.of` listed what is not a receipt, which was only HTML, where it should have said what is one.

**Fix.** A success counts only if its body is JSON with this upload's `exposureId` and a count of detections. Any other is no answer, so
`Failover` asks the next node until patience runs out. The status and the list of exposures are judged in the same way, by a field that each
must have. Before, a proxy's JSON there threw an exception that the watcher does not catch.

**Not done.** A hash in the receipt would bind it to the content too. But released nodes send none, so the client would have to accept its
absence, and a node already answers 409 to other content.

**Cost.** A page for signing in now takes the whole patience to be reported, since it might pass.

**Test.** `ClientTest.onlyANodesReceiptForThatExposureMeansSaved` and `aProxysSuccessIsNoStatus`. Three older tests had fake nodes that
acknowledged with no receipt, and now send one.
