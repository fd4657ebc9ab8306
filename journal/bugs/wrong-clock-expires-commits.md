# A wrong clock deleted commits

**Found by** an independent fault record, as `recorded/wrong-clock-expires-commits`.

**How it showed.** Two groups committed while the leader's clock was at 1970. Ten minutes after it was set right their commits were gone, and both skipped 1,200 alerts. A clock that is 90 days ahead meets the same comparison.

**Cause.** Kafka's coordinator stamps each commit with the time of day, and deletes what seems older than its retention.

**Fix.** Kafka's retention is off, and so is the one that an old client may name in a commit. `GroupAdmission`, which already expired anonymous groups by the monotonic clock, now expires those of logins too. The coordinator's time only elapses.

We thought of a time that goes on from the newest stored stamp, which would keep ages across leaders. But release 5.0 has stored wrong stamps, and in a rolling upgrade it would believe ours.

The script demands that the commits add up to 1,200, and a new survey's offsets no longer begin at 0. Our copy subtracts each partition's earliest offset, and changes nothing else. It fails on 5.0.0, and passes now.

**Cost.** An unused group lasts until one leader has led for its 90 or 7 days, which may be never. A group in use keeps its offsets of topics that it has left.

**Test.** `WrongClocksTest.aSweepKeepsCommitsThatWereMadeIn1970`, and `GroupAdmissionTest` for the expiry.
