# Read errors on one voter voided every save

**Found by** an independent test of the store, with failing reads on the leader and slightly slow syncs on the others.

**How it showed.** Uploads got 503, "the voters keep restarting", or an acknowledged exposure was never decided.

**Cause.** The node failed to read a file, rejoined, wrote it anew, trusted it, failed to read it, and rejoined again, several times a second. Each rejoining voids its receipts.
A write kept only the first majority of receipts, and the sick node, being the fastest, was always among them. So every entry was void when it was applied.

**Fix.** Handing over was the first idea, and is not enough: a follower with the same fault does the same harm. There are three parts.

- While any file is suspect, a node reads back what it writes. If that fails it gives no receipt and the file stays suspect, which ends the loop of rejoinings.
- A write that sees a voter's incarnation rise waits a little for a majority without that voter. This covers errors that come and go, and any other cause of rejoining.
- Failing to read back is [a duty](../judged-by-work.md) failed, so the node gives up the lead and is in time replaced.

Spacing out the rejoinings was considered. It would slow the repair of real rot, and a write that outlasts the spacing would still be void for ever.

**Cost.** For 2 s after it notices a rejoining, a write may take a second longer, plus its own time again, if a third voter hangs. With one of three voters dead and another failing every read, uploads are refused.

**Test.** `GivingWayTest.aVoterWhoseReadsFailVoidsNoSaveAndDoesNotLead`.
