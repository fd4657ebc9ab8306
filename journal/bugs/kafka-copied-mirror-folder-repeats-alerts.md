# Mirrors on copies of one folder repeated alerts

**Found by** an independent test that seeded a second mirror with `cp -a`, and gave both the same brokers. With no failure, 120,000 alerts were repeated once or more.

**Cause.** The publisher's id is in the folder's label. So each mirror took the other's positions for its own.

**Fix.** A position also names its process, by a random id, and another process of the same folder is a rival. An id from the path or the machine would not tell a clone apart.
A restart need not wait a rival's 20 s: a position at rest is taken at once, and any other after 2 s without a sign of life.

**Tests.** In `StandbyTest`, `ofTwoCopiesOfOneFolderOnlyOneWrites` and `aNodeThatDiedHalfwayWaitsOnlyBrieflyForItsFormerSelf`.
