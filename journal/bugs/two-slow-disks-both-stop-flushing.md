# Two slow disks both stop flushing

**Found by** a run of three nodes at 100,000 rows a second, with one site lost and one disk under the other two. A node's shards stood still for over 20 s. That run left no proof of its cause, but reading gave one that fits, and the simulation shows it.

**Cause.** A node whose slow disk holds up uploads stops flushing, and leaves its shards to the other replicas. It asked only whether those were present. With one of three nodes dead and a write of over half a second on each of the others, each left the work to the other.
Both memories filled, and nothing was published until the uploads paused. The backlog's bound forces such a pause, so raising it from 120 exposures to 1,200 made the stall up to ten times as long.

**Fix.** Once publishing has stood still for a second with a decision waiting, no node gives way for 30 s. Without that period, each flush would end the stall and so begin the next.
Flushing whenever memory is full was not chosen: with one slow disk and one quick, it would slow every upload for nothing.

**What remains.** While both disks are slow, alerts may wait for a second and a flush, twice a minute.

**Test.** `SlowSurvivorsTest`. Before the fix, publishing stopped at the fourth exposure.
