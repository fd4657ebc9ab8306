# A mirror without its cluster

## The problem

A broker runs its own site on a mirror. In release 2.0 that site went down with the survey: 15 s after the last heartbeat, every look-up and range was a 503.
Three more faults showed when a mirror was most needed.

- A mirror that was catching up when the cluster died gave no backup. The backup was as of its register's end, which can be days ahead of its shards.
- It was ready while 46 s behind after an outage, and 64 s behind on a slow disk. A heartbeat was dated from when it was read, and it had waited in the socket behind the files.
- A bad sector in `tail`, `charter` or `nodes` stopped its start, and the message named no file.

The first has the same cause as the outage. The mirror had two ledgers, one that refused when out of touch and one that did not, and both named the register's end.

## What it answers as of

| option | outcome |
| --- | --- |
| the register's end, as before | Right only while the shards keep up |
| the register's end while every shard is *current*, and otherwise the least position of any shard | A shard stays current until a read has waited for it in vain. So the first backup after a jump of the register would still fail |
| **always the least position of any shard, after a short wait** | Built. A subscriber can have an exposure's alerts a moment before the last shard has it, so a read waits for shards that have trailed the register for under 2 s. A stuck mirror waits for nothing |

After a start the shards are at their last flush, and replay the files. A backup taken in that moment would be short, so reads are refused until the shards reach the register's end,
or an exposure whose files are not there. A mirror whose first copy is unfinished holds nothing on all shards. It gives a 503 and not an empty survey.

A 404 already asked the cluster how far it is. A range that `follow=false` or `untilMjd` ends now does the same, even on a ready mirror. Readiness allows 15 s, and a
range that silently lacks the last exposure is the short answer that the contract forbids. That costs such a request one round trip.
`POST /v1/light-curves` leaves unknown ids out, and streams its answer. A mirror that is not ready therefore checks all ids first.

## How it knows that it is ready

| option | outcome |
| --- | --- |
| date each heartbeat by the sender's time since the connection opened | Two clocks that differ by 50 ppm are 30 s apart after a week |
| date the pulled feed's news from when it was asked for | Safe on the link, and the feed does it. But the news names what is *decided*, and a node dates its own word from when the leader's answer came |
| **ask for the last saved exposure by a quorum read, once a second, and date the answer from the question** | Built. It is the read that a 404 needs anyway, and it passes up a chain to the cluster, so no mirror's clock or guess enters it |

The mirror is ready while it holds some answer to a question of the last 15 s. The old rule needed it to hold the *newest* heartbeat's exposure, which a busy mirror may never do.
The news still counts for one thing: it shows that the cluster which answers has the mirror's history.

A cluster that has saved an exposure and cannot decide it makes its mirrors unready too. We chose that, since their subscribers lack the same alerts.

`MirrorSimulationTest` checks every simulated second that a ready mirror holds what was acknowledged 15 s earlier. With the old dating planted again, it fails at seed 175.

## Small files

All three can be fetched again, so after three failed reads the mirror names the file and starts without it. An unread tail stays on disk until rows have come past the last page, and is then set aside, as on a node.
One case is left. If the tail is lost *and* the upstream has another history, the mirror stops as it should, but `--rewind` can no longer find where the histories part. It then needs a new folder.

## Alarms

A mirror has a node's metrics of its process, disk, streams and Kafka. It has none of a cluster's. It is its own leader, so `skytile_is_leader` from a mirror would have silenced the alarm for a cluster that has none.
That alarm fires when its metric is absent, so it now keeps quiet where only mirrors are scraped.
