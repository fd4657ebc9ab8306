# rewritten-table-holds-a-chip-already-sent

**Found by** an independent test of the deadline, as a part of [watcher-holds-the-queue](watcher-holds-the-queue.md) that can be mended. A writer emptied its table after the watcher had sent it, and died. The exposure was held.

**Cause.** Any change of a file made the watcher read all again, and the table then looked like a copy in progress.

**Fix.** While the open request is of the very same manifests, it has the bytes that they vouch for. The watcher keeps it, lets the deadline pass, and says that a restore would need the file.

**Cost.** If a further chip comes, the watcher must read the file again, and waits for it as the manual says. So it does after its own restart.

**Test.** `ChipManifestsEndToEndTest.aTableThatIsEmptiedOnceItIsSentHoldsNothingUp`.
