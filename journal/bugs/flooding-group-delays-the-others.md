# A flooding Kafka group delays the others

**Open in part:** the model meets the aim, and real nodes that are short of cores do not. **Found by** `GroupsBench`, with twenty consumers of one group that read `alerts` from its start again and again. [The front's journal](../kafka-front.md) has the runs.

**How it showed.** The other 300 groups waited 7 to 11 s for a crowded exposure, where they had waited 1.7. The aim is a tenth more. Limiting the flood to 50 MiB/s left it at 5 to 11 s. Each is one run.

**Cause,** from a profile, the code and the model below. The flood's streams start at recent exposures, so they count as live, and have every node read whole sheets. Their chunks take turns with everybody else's, and each is built as a new client of the fair pool, so no group pays for it.

**The model.** In the simulation 30 groups pull their shares from a node whose memory holds about one exposure. Reading the store takes simulated time, in which live streams go first. Twenty consumers then keep rereading the last three exposures.

| build | the others' wait for an exposure, s | times calm |
| --- | --- | --- |
| no flood | 1.27 to 1.35 | |
| the flood | 2.82 to 2.90 | 2.2 |
| the same, with its streams never counted as live, by its name | 1.34 to 1.53 | 1.09 |

So the lane that gives way would be enough there. What is missing is a rule that tells such a group from one that has come over from a lost node.

| earlier idea | why it is not in |
| --- | --- |
| A connection that seeks back is behind | On paper. The flood would still be live in the newest exposure, and after each reconnection |
| Charge a chunk's building to the client that ordered it | Written, but not measured: on a machine with a load average of 100 to 500, no run with a flood finished, with it or without. It would also put a chunk that hundreds of whole streams share into one client's share, which we could not time. The owners' reading would stay unpaid |
| Read only the parts that the node serves | Not tried |

**Fix.** `Rereads` follows each client's pulls of the same alerts. One that begins within what a closed one had given continues its chain, and from the fourth link on it counts as behind. A minute without going back ends the chain. A group from a lost node has no closed pull here, and a restart makes one link.

By then the model's flood cost more than above. These are the others' waits for its first three exposures, where 1.1 to 1.2 s is calm:

| rule | s |
| --- | --- |
| none | 11.5, 15.9, 6.3 |
| the chain alone | 11.5, 15.9, 1.28 |
| and past three pulls in a minute, behind until the newest exposure | 7.8, 1.24, 1.25 |
| the same, and in that exposure too, which we chose | 1.19, 1.25, 1.26 |
| never live, by its name | 1.21, 1.24, 1.26 |

Most of that growth came from [the rear](../the-rear.md). With no room for the spool's files it had all wait for any stream that was a little behind, and so for each of the flood's. The sum of the three waits was 10.0 times calm with that rule, and 2.6 without.
The rear now waits for no client in what that has had before, which leaves 4.7, since the flood's first streams are new. That holds for streams over HTTP too, and `RearTest.nobodyWaitsWhileAClientReadsWhatItHasHad` shows it.

We had guessed that the chain would do. But twenty first pulls are live before any has closed, and they do not keep in step, so each reads for itself.

**On real nodes** the rule showed no clear gain. We ran `GroupsBench` once each, with 30 groups and 20,000 rows. Three nodes and the readers shared two cores, and the flood had a third:

| | median waits for four exposures, s |
| --- | --- |
| no flood | 0.38 to 0.45 |
| the flood, without the rule | 0.58 to 1.19 |
| the flood, with it | 0.48 to 0.96 |

The flood took all of both cores either way, which the readers needed too. We made no profile, and did not try the two other ideas above.

**Cost.** Past three consumers of one partition, from one login or address and within a minute, the rest give way in the exposures that were there when they began. Streams over HTTP that keep rereading still count as live.

**Test.** `RereadsTest`, and `FloodingGroupTest`, which is that model. It leaves out the senders' own time, which had most of the profile, and `GroupsBench` has not been run again at full size.
