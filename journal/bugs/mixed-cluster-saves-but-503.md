# mixed-cluster-saves-but-503

**Found by** an audit of the journal against the promises. During an upgrade from release 3, with a shard down, uploads were saved but got 503 until the shard was back. A sender that waits for each acknowledgment could build no backlog.

**Cause.** A receipt of recipe 2 names the decision before it, and the node would not answer without a receipt.

**Fix.** If that decision is not made within 4 s, the upload is acknowledged without a receipt, as a node of release 3 in the same cluster would. A repeat gives the receipt later. A resend with its own receipt still gets 503, since nothing can vouch for its alerts yet.

**What lost.** A receipt that needs no decision would need the chain of pasts in the ledger, which voters of release 3 do not keep.

**Cost.** After a loss, an exposure that was acknowledged in this way is like one that release 3 acknowledged. Each such answer takes 4 s.

**Test.** `MixedClusterTest.uploadsAreAcknowledgedWhileNothingCanBeDecided`.
