# A mirror showed a lost withdrawal for ever

`mirror-shows-a-lost-withdrawal-for-ever`. **Found by** an independent test of the operator's tools.

**How it showed.** A restore lost a withdrawal and no exposure. The ready mirror went on calling that exposure withdrawn, and would have put the order into its backups and its promotion.

**Cause.** A mirror added up the waiting withdrawals of all upstreams and all timelines. Only a row that carried one removed it.

**Fix.** `MirrorWithdrawals` drops one that an upstream of the mirror's timeline lacks, if that timeline has no notice of it and the mirror has all of that upstream's exposures. Until it has those, it is not ready. The rule needs no stored state, so it also mends a folder of 5.0.0.
An upstream of another timeline adds no rider, and a withdrawal leaves when another exposure takes its id, as in the ledger.

Reading the same code found three more, each now with a test:

- An outlook from just before the mirror's last row was ignored, and still counted as fresh. In a backlog a ready mirror could lack a declaration.
- A row that took the mirror back to an earlier timeline left it the later one's declarations, whose numbers then outranked the right ones.
- A mirror stayed ready while only a row named its timeline. The rows of a backup that spans a promotion do that to a new mirror, as a tester had seen once. Four of four new mirrors of 5.0.0 were ready on the wrong timeline for about half a second, and none of four is now. No test of the suite has that whole case.

**Cost.** A mirror that has followed the fork no longer has the lost order. It logs the exposure, the chips and the reason.

**Tests.** `MirrorOutlookTest.throughAnyLossesAMirrorThatHasHeardTheClusterHasJustItsWithdrawals`, and the four after it.
