# passing-read-error-makes-a-rival

**Found by** an independent test of the guard's new descents, which caused it. A voter restarted while it could read neither record of its breaks and could reach nobody. It was a rival for good, though its log was the others'.

**Cause.** Its mark let it in, and it wrote down the descent that it knew, which was none. A voter that hears another takes that one's breaks, so the test with damaged records had passed.

**Fix.** A mark lets a voter in only if it, or one that answers, still has a record. A voter that hears nobody could not have made a majority, so the wait costs nothing.

**Rejected.** Failing the whole inspection on the read error would have left two damaged records with the same result.

**Test.** `RivalHistoriesTest.norIsOneThatStartsWithoutThatRecordWhileTheOthersAreAway`.
