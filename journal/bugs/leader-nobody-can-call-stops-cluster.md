# A leader that nobody could call kept the lead

**Found by** an independent test of leaders, with a firewall that closed the leader's ports to callers.

**How it showed.** Every other node answered uploads and new streams with 503, for as long as the rule stayed.

**Cause.** Each side makes the connections for its own calls. Raft needs only the leader's, so it saw a majority. Heartbeats and saves go the other way.
The leader even took silent nodes for merely late, since they answered its pings. The simulation had missed it because its one-way cuts drop messages, replies included, and so depose the leader.

**Fix.** To be in touch both ways with most voters is [a duty](../judged-by-work.md). The old choice of an heir needed a fresh heartbeat, which is just what is missing here, so the leader now asks all voters and takes the first yes.
The mirror image, a leader that can call nobody, is covered by the same duty.

**Cost.** About 6 s without uploads, once.

**Test.** `GivingWayTest.aLeaderThatNobodyCanCallHandsOver` and `aLeaderThatCanCallNobodyHandsOver`. The simulated links can now drop calls and let replies pass.
