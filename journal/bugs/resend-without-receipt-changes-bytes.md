# resend-without-receipt-changes-bytes

**Found by** an audit of the journal against the promises. A lost exposure that was sent again without its receipt took whatever columns and withdrawals were waiting, and so could get other bytes under issued ids. That was so even where the cluster knew that the id was lost.

**Cause.** The record of a loss was held against readers, but against senders only after an earlier release's exposure.

**Fix.** An upload without a receipt is a 409 if its id is known to be lost. That knowledge comes from a cut, from what a promoted mirror had heard, from `--last-lost`, or from a restored withdrawal of a later exposure.
`jump=true` waives it, once for each loss, since the history is another from there on. The ledger also keeps the rows that a cut forgets. So there a resend that would get the same alerts passes without a receipt, and the refusal of any other quotes the receipt.
Below feature level 3 the leader makes the check, and sends one exposure at a time to the log meanwhile.

| option | why not |
| --- | --- |
| Refuse every exposure that was taken before the loss | That is the telescope's whole backlog after any outage, which nobody has saved before |
| Ask for `jump` on each lost id | A `--last-lost` that is too high would hold the watcher again and again |
| Give a resend its forgotten receipt unasked | Its sender has read the files under other columns, and may mean a new exposure, which must heed every withdrawal |

**Cost.** A sender without receipts stops once after such a loss, until an operator agrees. If nothing tells the cluster that an id was lost, a resend still looks like a new exposure.

**Tests.** `LossSimulationTest`, `EditionsTest.besideRelease40OnlyTheLeaderGuardsALostId` and `ReceiptsEndToEndTest`. The last used to replace a lost exposure in silence. It now demands the refusal, and then jumps. So do four other tests. The scripts that showed `last-lost-ends-incremental-backups` and `go-on-drops-last-lost-after-its-wait` did the same, and were run again with `jump=true` on that upload.
