# A take-over from far brokers took over a minute

**Found by** an independent test of several sites. With 17 topics and a broker 150 ms away, a restart of the leader made alerts 72 s late. Release 4.0.0 was the same.

**Cause.** A take-over read one partition after another, and asked for each topic's settings in turn. If one topic was refused, it then took every other alone.

**Fix.** `AlertReader` reads all that the take-over will ask for together, and so the start of each tail. A refusal that names its topic leaves the rest together, up to three times.
In the same run the longest wait is now 28 s, for two changes of leader. Asking all brokers at once lost, since each may answer with [a huge record](kafka-take-over-of-large-alerts-ends-the-leader.md).

A reading of the code had also found that the tails had no common bound. By estimate, 33 topics of 256 partitions could hold 480 MB. They now share about 48 MiB.

**Cost.** With thousands of partitions, a long comparison fetches more often. The rest of a long tail is still read by the partition, and so is the proof of a topic that has no position.

**Test.** `FarBrokersTest`, which counted 60 to 252 fetches without the fix, and allows 14.
