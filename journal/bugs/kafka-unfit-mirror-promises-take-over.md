# A standby mirror without an upstream promises a take-over that does not come

**Open.** No fix has been tried. **Found by** an independent test of Kafka's take-over.

**How it shows.** A node published, and its mirror stood by. The node was killed within an exposure. In three runs of three, the mirror's `kafka.problem` went on saying that it "takes over after 20 s of silence", for the 53 to 73 s that it was watched.
The topic kept half an exposure until the node was back. Then nothing was missing or repeated.

**Cause.** A mirror publishes only while it is ready, which the manual now says. Why its status keeps the standby's words is not known.

**Test.** None yet.

**Closed** in release 5, with the publisher and its tests. [The nodes answer consumers themselves](../kafka-front.md), so there is no copy on a broker to take over, check or mend.
