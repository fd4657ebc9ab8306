# After a power cut, one old folder outvoted a log that could not be read

**Found by** a review of the promises, and then shown by an independent test.

**How it showed.** Two voters acknowledged an exposure, and all lost power within the second. One came back on an old copy, and
reads of the other's segments failed for a while. The three went on without the exposure.

**Cause.** The guard let a minority of unreadable logs pass, because the rest "read in full". An old copy does too. The commit bound that
would have told is written once a second.

**Fix.** Among voters that have mostly rebooted, a log whose reads fail now counts as an empty one does: they wait for it. A log that
reads, and is damaged, still passes, since waiting would not bring its entries back.

We also thought of knowing a copy by its folder's inode or time of birth. A snapshot of the volume keeps both. Syncing the commit bound
before each acknowledgment would double the syncs.

**Cost.** A segment that can never be read, together with a reboot of most voters, now needs `go-on`, which then loses nothing.
`RejoinTest.aFileThatCanNeverBeReadIsMendedFromThePeersButASegmentOnlyByOrder` expected no operator there, and now gives the order.

**A limit: a single voter.** Take one that reboots at the time of the copy, and one that reboots later and gets the copy back. Their disks are equal, and
their memories are empty, so they act alike. Refusing both would mean that no single node starts by itself after a power cut.
Only the sender remembers more. With [its receipts](../editions-and-receipts.md), its next upload is a 425 or a 409, and what was lost is sent again with the same alerts.

**Tests.** `RejoinTest.rebootedVotersWaitForALogWhoseReadsFailSinceAnotherMayBeAnOldCopy`. For the limit,
`LostHistoryEndToEndTest.aSingleNodeThatRebootsOnAnOldCopyTakesNothingFromASenderThatRemembersMore`.
