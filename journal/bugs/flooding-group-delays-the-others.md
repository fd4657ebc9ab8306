# A flooding Kafka group delays the others

**Open. Found by** `GroupsBench`, with twenty consumers of one group that read `alerts` from its start again and again. [The front's journal](../kafka-front.md) has the runs.

**How it showed.** The other 300 groups waited 7 to 11 s for a crowded exposure, where they had waited 1.7. The aim is a tenth more. Limiting the flood to 50 MiB/s left it at 5 to 11 s. Each is one run.

**Cause,** from a profile, the code and the model below. The flood's streams start at recent exposures, so they count as live, and have every node read whole sheets. Their chunks take turns with everybody else's, and each is built as a new client of the fair pool, so no group pays for it.

**The model.** In the simulation 30 groups pull their shares from a node whose memory holds about one exposure. Reading the store takes simulated time, in which live streams go first. Twenty consumers then keep rereading the last three exposures.

| build | the others' wait for an exposure, s | times calm |
| --- | --- | --- |
| no flood | 1.27 to 1.35 | |
| the flood | 2.82 to 2.90 | 2.2 |
| the same, with its streams never counted as live, by its name | 1.34 to 1.53 | 1.09 |

So the lane that gives way would be enough there. What is missing is a rule that tells such a group from one that has come over from a lost node.

| fix | why it is not in |
| --- | --- |
| A connection that seeks back is behind | On paper. The flood would still be live in the newest exposure, and after each reconnection |
| Charge a chunk's building to the client that ordered it | Written, but not measured: on a machine with a load average of 100 to 500, no run with a flood finished, with it or without. It would also put a chunk that hundreds of whole streams share into one client's share, which we could not time. The owners' reading would stay unpaid |
| Read only the parts that the node serves | Not tried |

**Test.** `FloodingGroupTest` is that model, and is expected to fail. It leaves out the senders' own time, which had most of the profile, so a fix must also pass `GroupsBench`.
