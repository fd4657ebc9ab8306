# resume-in-other-history

**Found by** an audit of the documents against the promises. A reader that resumed with `after=` and no digest could go on in another history, in two cases.

**After a second loss.** An exposure that came with its receipt was never in doubt, though the receipt may be a replacement's, or a replacement may have been read in between.
A resend now counts all losses but the last. That is not enough when one backup is restored twice, since the second restore forgets the first. So a replacement's row is marked, and its receipt carries the mark to the next cluster.

Counting alone would also have refused readers after one `go-on` that both lost entries and cut files, which was logged as two losses. With nothing saved in between, they are now one.

**During an upgrade from release 3.** No loss can be logged then. The leader now sets the same mark, which old voters skip. It cannot tell when a go-on or a cut was, so it marks what was taken before it learnt of one.

| option | why not |
| --- | --- |
| Put the count of losses into each receipt | Each resend would change the text |
| Refuse every `after=` during an upgrade, if the log has ever had a go-on | One go-on years ago would stop all plain readers |
| Log the loss when the level rises, and hold old rows against it | The level may rise weeks later, after every process has restarted |

**Cost.** Some readers need a digest though nothing was replaced. An exposure that is sent again without its receipt gets another text of receipt, and both texts are accepted for it.

**What remains.** In three cases only a digest tells, since the request and all that the node knows are those of a sound reader. They are `from=`, a node or leader that still runs release 3, and an original that is sent again over its replacement to a cluster that knows of neither.

**Tests.** `LossSimulationTest`, `ReceiptsEndToEndTest`, `EditionsTest.aReceiptUndoesOnlyTheLastLoss` and `MixedClusterTest.aReaderIsToldOfAGoOnBeforeAndAfterTheLevelRises`.
