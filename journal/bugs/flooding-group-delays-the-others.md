# A flooding Kafka group delays the others

**Open. Found by** `GroupsBench`, with twenty consumers of one group that read `alerts` from its start again and again. [The front's journal](../kafka-front.md) has the runs.

**How it showed.** The other 300 groups waited 7 to 11 s for a crowded exposure, where they had waited 1.7. The aim is a tenth more. Limiting the flood to 50 MiB/s left it at 5 to 11 s. Each is one run.

**Likely cause,** from a profile and from reading the code. The flood's streams start at recent exposures, so they count as live, and have every node read whole sheets. Each chunk is built as a new client of the fair pool, so no group pays for it.

**The fix to try.** Charge the building of a chunk to the client that ordered it, and read only the parts that the node serves.

**Test.** None yet.
