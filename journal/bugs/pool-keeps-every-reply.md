# pool-keeps-every-reply

**Found** by exporting 320,000 detections with 128 columns from three nodes of 512 MiB, before the release of 4.0. A node ran out of heap by its second export.
The first guess was wrong: that a dozen pages of 4 MiB were too much for it. With pages an eighth as large it died in the fourth. An idle node's heap then showed 156 old pages, all held by a `FairPool`.

**Cause.** To spare a crowd's senders, the pool swept out its idle clients only once it had run more tasks than it had clients. But a request from a peer is a client of its own, so both numbers rose together, and no sweep came.
Each such client also held the future with its reply. Look-ups, light curves and backups take the same path, so more memory would only have put the end off.

**Fix.** The number of tasks until the next sweep is fixed at each sweep. A requester holds only a flag, so those that wait for a sweep cost a few bytes each.

**Tests.** `FairPoolTest.itForgetsClientsThoughEveryTaskHasANewOne` and `PeersTest.aRequesterThatIsKeptHoldsNoReply`.
