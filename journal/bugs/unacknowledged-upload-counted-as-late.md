# unacknowledged-upload-counted-as-late

**Open after a reboot, or under another leader.** **Found by** an independent fault run. An upload was on its way when the majority went, and got 503. Its leader was restarted during the outage. Afterwards it was committed and published within 3.4 s, yet its `waitSeconds` was 86, and its alerts counted as late.

**Cause.** A process other than the one that saved an exposure counted from the timestamp in its entry, which is that of the append.

**A wrong proof.** Take three voters, of which one stays silent, and the old leader alone of the others holds the entry. If the silent one holds it too, the exposure may have been acknowledged just before the outage. We argued that the two others see the same in both cases.
A second reader saw that they do not. Only a leader acknowledges, and its high-water mark, which outlives its process, is raised before it applies an entry.

**Fix.** The mark also has the term since which the voter has known no leader but itself. An entry of that term or a later one, beyond what the mark says is committed, was acknowledged by nobody. Its wait counts from its commit.

**Cost.** One more field in the mark, which earlier releases skip, and one more write of it at each election.

**What stays.** A reboot loses the mark, and another leader never had it. They still count the outage, since the other choices would hide a real breach from its alarm.

| idea | why not |
| --- | --- |
| Sync a note before each acknowledgment | Every upload would pay a sync, for a figure |
| Ask the old leader before publishing | It may be dead, and alerts would wait for a figure |
| Compare all voters' logs before the new leader copies the entry | The election does not wait for the last voter, so it would seldom apply. Not built |

**Tests.** `NewCommitTest` on real logs, and `WaitsTest.aRestartedLeaderThatKnowsThatItAcknowledgedNothingCountsNoOutage`. For what stays, `WaitsTest.anOutageThatMayHaveFollowedTheAcknowledgmentCountsAsWait`, and `anOutageBeforeTheCommitIsNoWait`, which is expected to fail.
