# unacknowledged-upload-counted-as-late

**Fixed** in release 5. **Found by** an independent fault run. An upload was on its way when the majority went, and got 503. Its leader was restarted during the outage. Afterwards it was committed and published within 3.4 s, yet its `waitSeconds` was 86, and its alerts counted as late.

**Cause.** A process other than the one that saved an exposure counted from the timestamp in its entry, which is that of the append.

**A wrong proof.** Take three voters, of which one stays silent, and the old leader alone of the others holds the entry. If the silent one holds it too, the exposure may have been acknowledged just before the outage. We argued that the two others see the same in both cases.
A second reader saw that they do not. Only a leader acknowledges, and its high-water mark, which outlives its process, is raised before it applies an entry.

**A first fix,** in 4.1. The mark also has the term since which the voter has known no leader but itself. An entry of that term or a later one, beyond what the mark says is committed, was acknowledged by nobody. Its wait counts from its commit.

**Cost.** One more field in the mark, which earlier releases skip, and one more write of it at each election.

**What that left.** A reboot loses the mark, and another leader never had it. They still counted the outage, since the other choices would hide a real breach from its alarm.

| idea | why not |
| --- | --- |
| Sync a note before each acknowledgment | Every upload would pay a sync, for a figure |
| Ask the old leader before publishing | It may be dead, and alerts would wait for a figure |
| Compare all voters' logs before the new leader copies the entry | The election does not wait for the last voter, so it would seldom apply. Not built |

**Fix.** The log knew only the time of the append, so the leader now notes the acknowledgment too (`NoteAcknowledged`). The note follows the answer, so no upload waits for it. It is written at the first tick at which the exposure has waited 200 ms, so a small exposure needs none, and a backlog shares them. Any later leader counts from the note.

An entry without a note was either never acknowledged, or acknowledged in its leader's last moment. No protocol closes that gap, since the note would need a note of its own. If the two cases lie within 4 s, as at an ordinary failover, the wait counts from the append. Otherwise it is null, unless the mark tells.
So a breach of the minute can now be missing from the alarm's count, if the majority went within 0.4 s of the acknowledgment. Before, every caught upload raised a false alarm.

We first wrote the note at once. That narrows the gap to one commit, but adds an entry to every exposure. Two simulations of cost, in `ScreeningCostTest` and `OwnerMatchingTest`, failed with it, and we blamed the entry. That was wrong: with up to 15 random numbers drawn beforehand, they fail as often without any note.

A former leader that is alive may know what the new one does not. We do not ask it, because the publication would have to wait for its answer.

**Tests.** `NewCommitTest` on real logs, and in `WaitsTest`: `anOutageBeforeTheCommitIsNeverCountedAsAWait`, `anOutageJustAfterTheAcknowledgmentIsCountedInFull` and `aLaterLeaderCountsFromALateCommitAndNotFromTheAppend`.
