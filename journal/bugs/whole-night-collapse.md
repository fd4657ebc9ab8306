# whole-night-collapse

**This cause is fixed, as shown at a quarter of the size.** At full size, a night on a starved machine [collapsed again](overload-lowers-the-rate.md#at-full-size). **Found by** an independent reading of [the first night's record](../whole-night.md), which saw that [its fix](streams-that-fall-behind-never-catch-up.md) did not explain the idle cores.

**How it showed.** On 4.0.0, 298 streams froze at scattered places and woke while exposures kept coming. The node sent as little as 7% of its usual rate, beside idle cores, and the rear fell from 116 s behind to 199.

**Cause.** Each search for a last limit that missed the cache mapped a page of the register, and unmapped it. That is a handshake with every thread of the JVM, one at a time, and the threads that build for streams that are behind spent nine tenths of their time there.

**Fix.** Pages are read without a mapping. With [the new order of work](reconnecting-crowd-still-collapses.md), the same crowd caught up in 90 s. [The entry](../catching-up.md) has the recipe, the runs, a wrong guess, and what is left.

**Cost.** The kernel may read more of a cold page than is needed.

**Test.** `RegisterStoreTest.aPageThatIsOpenForItsCoverageIsNotMapped`.
