# Overload lowers the rate of delivery

**Open.** It costs time, and no data.

`bench paced --shape 3x8 --history hit --per-second 10 --seconds 8` sends twice what those nodes can deliver. They then sent 2.1 to 4.3 GB/s for about 15 s, and up to 11 GB/s once the uploads were over. Narrow filters waited 15 s, and everybody had caught up after 30.
The aim is nine tenths of the best rate. Twice the readers at the usual pace do not have this effect.

The cause is not known. We suspect that once the stock's memory is all pinned, a narrow stream places only one order for each round of the senders' queue.
[The uneven subscribers](../uneven-subscribers.md) has the runs.

Two more suspects have been seen since, under another load: [handshakes of the JVM](whole-night-collapse.md), which are fixed, and [live streams that drift apart](lag-past-heads-is-a-trap.md), which has an expected failure. This benchmark was not run again.
