# A broker that told an old end for 10 s got a batch twice

**Found by** an audit of the tests: 4.0 had replaced 3.1's test of this with one that accepted the repeat.

**Cause.** Release 4.0 dropped the leaders' epochs, and believed any short end that it was told for 10 s.

**Fix.** A short end is first tested by fetching the record that should end the partition. If that comes, the publisher goes on at once. If not, it is a loss only if the broker's epoch is above one in which the partition was whole.
Otherwise the publisher waits, for however long. A longer doubt lost, since a broker can be cut off for any time. The fetch alone lost, since a broker that is cut off lacks the records too.

An epoch is noted only from a broker that has all that was ever sent. Had what was acknowledged been enough, a late acknowledgment could have made a real loss look like an old end for good.
A node's copy of a position is used without its epochs, since a snapshot takes those back.

**Cost.** An epoch for each partition in the position. If a controller is restored to an earlier time than the positions, the publisher may wait until that partition's broker is restarted, and says so.

**Tests.** In `TakeOverTest`, `itGoesOnFromTheLastCommitThoughABrokerTellsAnOldEnd` is back word for word, and `aBrokerThatAlsoLacksTheRecordsIsNeverBelievedAndNothingRepeats` is new. They replace the two of 4.0.
