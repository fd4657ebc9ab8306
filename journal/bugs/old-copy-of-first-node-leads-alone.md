# The first node of a grown cluster led alone from an old folder

**Found by** two independent tests, of the store and of the operator's procedures.

**How it showed.** A cluster grew from one node to three. Node 0 booted on a copy from before that, with the others down
or paused. It led alone, and acknowledged other rows under used ids. The two sound voters then met its higher term, took
themselves for removed, and deleted their logs.

**Cause.** The guard asked only the voters that the node's own log named. With none to ask, "all the others answered" was
true. And a dismissal rested on the leader's term alone.

**Fix.** Two defences, since the settings can be rolled back with the data.

- A lone voter without a mark waits for its witnesses: each node that the settings or the map have named, unless the map
  showed it without tiles or dropped it (`Roster`).
- Its start is a [break](../breaks-in-the-log.md). A node with a longer log sees that the voter had forgotten, keeps its
  log and follows no such leader. The lone voter asks around once a second, and stops leading when it hears of one.
  It also notes that node's voters as witnesses and drops its mark. A first version did not, and led alone again after its next restart.

Growth to two voters then showed a stall. The old node was let in, but Ratis votes only for voters that its own log names, so nobody
was ever elected to refill it. Such a log now stays set aside, and the voter starts as an empty one does.
At first it also threw away a leader's snapshot from before the growth, again and again. `RatisLogTest` hung on that. Asking whether there is a leader did not mend it:
one that needs this voter cannot commit yet, and so does not report that it leads. The rule now spares a snapshot that has just come.

**What we dropped.** Asking the listed nodes without waiting for them mends only the race in which they are up. Waiting for
all that are listed would hang a cluster that has shrunk, since `nodes` keeps removed addresses. Taking "listed, but not in the map"
for "removed" would pass over nodes that are listed before they are added.

**Cost.** A lone voter that reboots during an unfinished `add-node` waits for the new node, or for `go-on`, which then loses
nothing. So does, once, a cluster that shrank to one node under an earlier release. A node whose settings are as old as its
data still leads alone until it is called. What it acknowledges meanwhile is kept, but an operator has to choose.

**Tests.** `RivalHistoriesTest`, and `RandomFaultsTest.aClusterGrowsAndChangesItsVotersWhileOldCopiesReturn`. The seeded
test used to begin with three or five voters and never changed them, which is why it found nothing.
