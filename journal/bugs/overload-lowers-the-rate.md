# Overload lowers the rate of delivery

**Open.** It costs time, and no data. **Found by** [the benchmark of uneven subscribers](../uneven-subscribers.md).

**How it shows.** When exposures come faster than a node can deliver them, its bytes a second fall. The aim is eight tenths of the best rate, through two minutes at twice the load. Twice the readers at the usual pace do not have this effect.

**Several causes are fixed:** [lost heads, the collector and spare slabs](../catching-up.md#why-being-behind-was-still-dear). Each row is one run on one node, in GB/s, and was stopped before its streams could be checked.

| load | best, while exposures came | at the overload's end | 10 to 30 s later |
| --- | --- | --- | --- |
| before; a stare on five cores, 16 a second for a minute | 1.7 | 0.3 | 0.5 to 0.7 |
| now; the same at 8 a second for two minutes | 3.2 | 1.6, and 2.4 on average | 3.7 to 3.9 |
| now; the night at a quarter of the size on three cores, 5 a second for two minutes | 2.0 | 0.4, and 1.3 on average | 0.6 to 0.8 |

The first row has twice the pace of the second, so only their last column compares. The last two are about 1.4 times what the node can deliver, and already miss the aim.

**The cause that is left is the order of work.** Saving, heads and narrow filters go first, and run on at their own pace. Whole streams have most of the bytes, and get what is left.
In the night the filters were 130 exposures ahead of them at the end. Their rows, two fifths of all, were then built from scattered reads, where they had come from the whole streams' chunks for nothing.
After a minute the whole streams also move to threads that give way. In the stare, the histories outgrew the memory for hot ones as well.

The same order slows catching up. [A survivor with 200 streams on two cores](../catching-up.md#what-is-left) kept its filters prompt, while its whole streams only held their lag until the load fell.

**Next.** Keep the filters with the whole streams while the node itself is what holds those up. We did not build that, because narrow filters would then break the minute with them, and a stranger's whole streams could bring that about.
It needs a bound on the filters' delay, or a fixed share of the threads for each kind.

**Test.** `CatchingUpTest.itKeepsThatRateAlsoWhenItsFiltersTogetherTakeTwoFifths` is expected to fail, with 0.64 of the best rate. With heads twice as dear as histories it gave 0.83, and so it makes them equal.
