# lag-past-heads-is-a-trap

**Open.** It costs time, and no alert. **Found by** an independent reading of [the convoys' entry](../convoys.md#what-failed).

**How it shows.** A stream that trails by under a minute is still live, but costs several times as much as one that keeps up. In [the crowd that catches up](../catching-up.md), 19 whole streams reached the live lane nearly together, and then spread over 30 exposures.
The node built about 380 MB/s to send 1,100 to 1,700, where 200 had served 1,800. They still caught up, with six cores. With fewer they may stay about a minute behind.

In another load, on full cores and before [the handshakes](whole-night-collapse.md) were fixed, one live stream of 1,000 cold fields fell to a quarter of the rate and 104 s behind, in `Listings.measured`. That was not followed up.

**Cause.** The live lane grants orders by bytes, and its cache holds a few exposures. Streams further apart than that each have their alerts built, from whole histories once the heads are gone.

**Tried.** A cursor whose next exposure was over 3 s old put its orders in the live stock's `Rota`, after those of prompt streams. In the simulation that cut what was built from 5.2 whole streams to 2.7.
On a real node, in one run, the streams spread as before and up to 517 MB/s were built, and a prompt reader's worst wait was 7.0 s against 1.8. So it was not kept.
We suspect that with 21 fetches at once, orders hardly wait in the stock, and the threads decide who goes first.

**Next.** Give streams that trail only about as many fetches as there are cores, or keep a group in its lane until it is within the live cache's reach.

**Test.** `ConvoysTest.liveStreamsThatTrailGatherToo` is expected to fail. Passing it is not enough, as the attempt shows.
