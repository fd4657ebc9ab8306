# Health that is observed

## The problem

The status, `/readyz` and the alarms were well in two outages. With no inodes left every upload was a 503, since health looked only at free bytes. And while
one field's alerts took minutes to build, an exposure counted as published after 0.07 s, since that only means that the tiles hold it. Both judged a stand-in for the real thing.

## Options

| question | option | verdict |
| --- | --- | --- |
| Can it write? | count inodes too | No. Quotas, a read-only mount and failing syncs would each need another rule |
| | remember the last failed upload | Not alone. By day nobody uploads, and nothing would clear it |
| | **write a file each second** | Chosen. It is one unsynced byte, since a sync costs a slow disk 0.45 s. After a real failure it is a synced file of that size |
| Can alerts be had? | the subscribers' lag | No. One reader on a narrow link could make a node unready |
| | a subscriber of the node's own | No. It would list every exposure on every node |
| | **time the live streams' calls to the tiles** | Chosen, without filters that are pushed down |

The last was not enough. Once live delivery had its own pool, a stream could wait in that queue before it made any call, and the test failed. An empty task now goes through the pool too.

`/readyz` counts only the time in which nothing was published. The age of the oldest exposure would turn every node away just while a backlog drains. A disk at its reserve
still leaves its node ready, since it serves all alerts and still records decisions. The status and an alarm report it.

## After a restore

A position that the survey has not reached was a 409, whose advice was to drop it. It is now a 503, which clients of every release already retry. A 425 would have ended the older ones.

A restore with the plan of a cluster that had run waited for ever, because each machine remembered the old log until its next boot. Forgetting that would have made it start, but an old data
folder could then come back under the same cluster id and outvote the new log. An id derived on each machine would no longer match the plan that replaces a node. So `cluster replan` renews the id in the plan,
and a restore that would wait is refused.
