# A replica that is slow for another cause keeps its readers

`replica-slow-for-another-cause`. **Fixed. Found by** an independent test of [the fix for slow disks](slow-reading-disk-delays-streams-on-sound-nodes.md), which saw that its test had become narrower.

**How it showed.** A replica that took a second for each call stayed the first choice, unless its link or its disk was what was slow. It showed on three real nodes once one shared its core with 24 busy loops: a filter over 24 exposures, on another node, took up to 15 s for 0.2.
By reading, an owner that had a quarter of its cores and still made some heads was awaited for up to 17 s in every call.

**Cause.** A replica was passed over only for a cause that can be measured, or once one call took 2 s, or 15 s for a stream that is behind.

**Fix.** A node whose long calls stand out from the others' has one of them given to the next replica too, after 50 ms. Its own call stays open. If that has not ended in three times the rival's time, more calls are raced at once, and otherwise fewer (`Races`).
Both do the very same request, so neither large work nor a wait that all replicas share makes a node lose. The node stays the first choice, and has its work back with its first quick answer.

## What was tried

Each row is one run of 45 s with that starved node, in which one replay followed another.

| design | replays | their times, s |
| --- | --- | --- |
| none | 13 | up to 15.5, and 0.1 for a few seconds after one call had passed the limit |
| race after 200 ms, and pass the node over for 10 s once it has lost twice in a row | 97, and 7 | up to 8.9, and 17.4 |
| **race after 50 ms, for as long as the node loses** | 35, and 50 | up to 4.2 for the first few, and then 1.2 |

The first design passed the model test, whose calls all took a second. A starved node's calls took 0.2 to 2.7 s at random, and the rival's 5 to 20 ms. So the head start hid the difference, and one lucky call undid the count.
It would also have let slow queries move live work to a cold replica.

The fear that had kept races out was that a sound owner which is merely busy would lose too. That proved right at first. Three nodes on four cores took 45 exposures of 150,000 rows as fast as they could, with a whole stream on each. They need 6.75 million heads.

| design | millions of heads made, in each run |
| --- | --- |
| no races | 7.2, 7.3, 7.8 |
| race any node that keeps this one waiting | 8.2, 9.4 |
| only one that does so three times as much as the median of the others | 7.2, 7.4, 7.7, 8.9 |
| **and a busy owner only once it is 8 s over its allowance, not 1** | 7.7 |

**Cost.** Each raced call waits 50 ms, which is the 1.2 s of the 24 calls above, and the slow node still begins it. A sound node that stands out has a call or a few repeated after 2, 4, 8 s and so on, up to a minute. A sick owner that seems busy still delays its first 11 s of calls.
A replica that is under three times as slow as the next is kept.

**Tests.** In `ReplicaCallsTest`, `aReplicaThatAnswersEachCallJustInTimeIsPassedOver`, which was expected to fail, and those after it.
