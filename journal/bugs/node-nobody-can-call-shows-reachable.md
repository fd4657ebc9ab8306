# A node that nobody could call was shown as reachable

**Found by** an independent test of leaders, which closed the ports of a node without a vote.

**How it showed.** `status` called it `ok` and its shards healthy, and exited with 0.

**Cause.** "Connected both ways" was a fresh heartbeat, which is the node's own call. The same report also counted for publishing, for deleting files and for moves.

**Fix.** The leader pings each node that reports (`CallBacks`). After 4 s of failures its reports count for nothing, as if it were silent, and its line in `status` says why. A node gets a new shard or vote only once it has answered.
The 4 s run from the first failure and not from the first ping, or a leader that was paused would blame everyone on waking.

**Cost.** One ping a second for each node. A new leader takes 4 to 8 s to notice again.

**Test.** `GivingWayTest.aNodeThatNobodyCanCallIsNotReachable`.

**`/readyz` at `reserve-mib`** was listed with this bug, and stays 200. It routes clients. Disks tend to reach the reserve together, so a 503 would take every node out of a balancer while all alerts can still be had, which the manual promises for that case. `status` names the refusal of uploads, and exits 3.
