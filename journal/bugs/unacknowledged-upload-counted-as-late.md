# unacknowledged-upload-counted-as-late

**Open.** **Found by** an independent fault run. An upload was on its way when the majority went, and got 503. Its leader was restarted during the outage. Afterwards it was committed and published within 3.4 s, yet its `waitSeconds` was 86, and its alerts counted as late.

**Cause.** A process other than the one that saved an exposure counts from the timestamp in its entry, which is that of the append.

**Why no node can do better while a voter is silent.** Take three voters, of which one stays silent, and the old leader alone of the others holds the entry. If the silent one holds it too, the exposure may have been acknowledged just before the outage, and its alerts are truly late. If not, it never was. The two that elect the next leader see the same in both cases. Recording each acknowledgment before it is sent only moves that moment.

So a figure must be too high in one case, too low in the other, or null in both. The last two would hide a real breach of the promise from its alarm. We kept the one that errs towards the alarm.

If every voter comes back, their logs do tell the two cases apart, but only until the new leader has copied the entry. Asking them before that has not been tried.

**Tests.** `WaitsTest.anOutageThatMayHaveFollowedTheAcknowledgmentCountsAsWait`, and `anOutageBeforeTheCommitIsNoWait`, which is expected to fail.
