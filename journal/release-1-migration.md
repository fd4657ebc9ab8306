# Proving release 1's shards

**The problem.** Release 1's shards record neither their history nor their settings. Three checks had grown up around that: counts, a comparison of replicas, and the hashes of the survey's two ends.
Shards of a trial with another match radius passed all three. So did shards that differed only in the middle. Release 1's `lineage` file names only ids and contents, so it vouched for the trial's too.
A backup of release 1 was checked by counts alone.

**What a proof needs.** The register has each exposure's content hash, and for recipe 1 nothing of its decision. So the rows must be put together again and hashed, and the objects must be decided again.
Both go by exposure, and the shards go by object.

| option | cost | verdict |
| --- | --- | --- |
| Read all shards for each batch of exposures | quadratic: 28 s for 8 million detections and 177 s for 32 million, for the hashes alone | [tried and withdrawn](bugs/upgrade-from-release-1-audits-for-quadratic-time.md) |
| Check the rule locally, in order of sky | linear, with no scratch | The hashes still need each exposure whole |
| Ask the shards for anchors, as the resolver does | a call for each batch and shard | Rows and anchors could come from two replicas, so the proof would have a hole |
| Hold all anchors in memory | 16 bytes an object | It has no bound |
| An offline command that the operator must run | the same work | A default that needs a step. No single node has all shards, either |
| **Deal the rows out on disk by batch, with a table of objects beside them** | one read of the shards, and up to 72 bytes a detection for a while | Chosen |

We had once turned the last down for its room. It now takes as many batches as fit in half of the free space, and reads the shards again for the rest, so a short disk costs time. The table of objects must fit whole.
The scratch blocks have checksums, since a bad read must not pass for another history.

**Time.** Release 1 itself loaded an awkward survey and a grid of stars into one node. On four cores that other work shared, this release was ready after 15 s with about 4 million detections, and after 51 s with about 16 million.
That is in proportion, at about 3 µs a detection. The old check, which proved far less, got through twice as many in that time. It runs on one thread, and batches could be checked side by side.

`FirstRule` is the rule written plainly, in a fifth of the lines of release 1's. It is held against the verifier's on crowds with exact ties, and against the decisions of release 1 itself in the fixtures.

**One mechanism.** Whatever passes is what the log gives, whichever replicas it was read from. So the comparison of replicas, with its majority and its waits, is gone, and so are the counts and the `lineage` file.
Each node runs the whole proof, even where a peer is proved already. That is the price of having no second way.

**What failed.** The first version asked only the replicas that the map names. Release 1 placed its loads otherwise, and they had been stamped unproved, so two tests of such loads waited for ever. It now asks any member.
A later release's load is stamped by `LoadCheck` alone, so that now retries a failed stamp for a minute.

**Not gathered.** The readers of format 1's runs and log entries still lie in `store.shard` and `save.ledger`. The proof reads the shards through them, and must not rewrite what it has not proved.

**Stamped shards** had a like hole, which we saw while writing this: a digest holds the radius, but must survive a restore into another tile order, and so did not tell such shards apart.
Each shard that is opened now gives an object from each of its first 16 tiles, which must belong there. Under other tiles, each does so with a chance of one in the number of shards.
A manifest that named its tiles would be exact, but could not speak for what is stored already.
