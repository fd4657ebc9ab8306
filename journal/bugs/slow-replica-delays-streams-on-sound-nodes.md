# One replica's slow link delayed the streams of sound nodes

**Found by** an independent fault run. Of five nodes, one follower could send only 10 Mbit/s. A backlog of 40 exposures was published in 3 s, and a stream on another node had 10 of them 70 s later.

**Cause.** A replica was passed over only if a single call took over 2 s, or 15 s for a stream that was behind. A link that answered each call just sooner was never doubted. So a link of 2 Mbit/s did less harm.

**Fix.** Each connection measures the time that it spends in the middle of messages (`TrickleGauge`). If that is most of a second, at under 30 MB/s, the peer is *narrow* for 30 s. Calls under way are hedged, and replicas are ranked by their links' widths, so a far one at 20 MB/s goes before a near one at 1.

| option that lost | why |
| --- | --- |
| A shorter patience | Any patience has a link that just meets it, and a busy cluster would hedge everything |
| Blame the node for which the others' calls wait | With a bounded window, all calls queue at whichever node is a little slower. A healthy stare would move from owner to owner, and lose its states each time |
| Compare bytes for each second of a call | Heads are dear and small, and histories cheap and large |
| Race a sample of calls against the next replica | An idle replica wins against a queue, though it is no faster |

All four were rejected on paper. A busy peer sends each reply whole, so only a link keeps a message half received.

**Result.** The same case has a worst wait of 32 s, and 41 s without the fault, on busy cores. The slow link carried 14 MB.

**Cost.** A link that has healed is passed over for up to 30 s more. One that has not costs a second or two in each 30.

**Tests.** `TrickleGaugeTest`, `TlsNetworkTest.aNodeWhoseReplyTricklesIsKnownToBeNarrow`, and `ReplicaCallsTest.theReplicaWithTheWiderLinkIsAsked`.
