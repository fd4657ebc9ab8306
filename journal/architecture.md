# One log, one resolver, no stored alerts

## The problem

Three things go wrong in a tiled matcher, and all three are about who decides. Two tiles can each found an object
for a source on their edge. A replay can decide differently from the first run. And a replica that comes back can
append the same detection twice. We wanted a design in which these cannot happen, more than one that detects them.

## Options

None of the rivals was built; these are arguments, with the sizes worked out from the reference load.

| design | why not |
| --- | --- |
| A Raft group for each shard, with tiles settling edges between them | An exposure touches every shard, so it needs a transaction over all of them, and the rule's chains (a detection loses its object to a nearer one, takes its second choice, displaces another) cross any fixed margin. |
| Tiles that each decide alone, on a margin copied from their neighbours | The same chains. The result would depend on the tile size, and a mistake is permanent. |
| A database, with alerts stored in Kafka | Storage grows with the square of a history: a crowded exposure is 16 MB of detections and 860 MB of alerts, three times over. `peer.md` has its speed. |
| **One log, one resolver** | The resolver is a single point of work. But its work follows one exposure, not the catalog: 20 ms for 400,000 detections, against 30 s between exposures. |

## What changed while building it

**Tiles answer with anchors, not with pairs.** The first plan had each tile match positions and return candidate
pairs. The worst accepted pile-up makes about 80 million pairs at 2 arcsec and billions at 10, and both sides would
do the same trigonometry. Now the resolver sends ranges of ids, a tile does a range scan with no geometry at all, and
the rule stands in one place. It costs bytes: a crowded exposure sends 7.5 MB of ranges, and gets 787,000 anchors for
320,000 matches.

**Snapshots lag.** A backlog of 120 full exposures is 7.7 GB, so the ledger holds log indexes and not detections. A
snapshot of the newest state would then point at entries that a follower who installs it does not have. Spooling
payloads into snapshot files would write everything twice. Instead the ledger remembers a few numbers every
128 MiB of log, and a trim snapshots an old state whose exposures every replica has synced.

**The published mark is an entry of its own.** Carrying it in the next exposure's seal saves an entry, but then
`lastPublished` steps back when the leader changes, and the backlog bound sees a stale mark.

**Published means all shards**, not only those that the exposure touches. An untouched shard moves its position in
memory for nothing, and the register needs no bitmap. The price is that a shard with no live replica holds up even a
tiny exposure elsewhere on the sky; a real exposure touches every shard anyway.

**Repair copies content, not files.** Replicas flush and merge on their own schedules, so their files differ, and
a file copy must come whole from one peer. Pages of light curves as of one exposure are the same everywhere. So
three replicas that are each damaged in another place still heal, and backup and restore reuse the same pages.

**Logic is asynchronous.** Blocking code on virtual threads would read better, but running it deterministically needs
a private scheduler hook in the JDK. Futures and one control thread need none.
