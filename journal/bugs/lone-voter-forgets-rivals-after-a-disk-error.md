# lone-voter-forgets-rivals-after-a-disk-error

**Found by** reading the path of the earlier fix for a lone voter that forgot its rivals.

**How it showed.** The first node of a grown cluster, on a folder from before the growth, heard of the other history and stopped leading. One write failed just then. With the others silent again, it led alone.

**Cause.** The rivals' names were written last as a session ended, and any failed write on the way dropped them. In the same way, a failed read of `log/members` counted as an empty list of witnesses.

**Fix.** The names stay in memory, and each reading of the folder begins by writing them, so the voter stays out until that works. A lone voter waits while it cannot read that file. Other voters use it only to ask further, and go without.

**Cost.** A single node whose `members` has a bad sector waits for an operator, and names the file.

**Test.** `RivalHistoriesTest.notEvenIfItsDiskFailsAsItHearsOfThem` and `aLoneVoterWaitsWhileItCannotReadWhoElseMayVote`.
