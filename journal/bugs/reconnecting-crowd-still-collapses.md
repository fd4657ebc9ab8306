# reconnecting-crowd-still-collapses

**Fixed at a quarter of the size. Found by** an independent reading of [the first night's record](../whole-night.md).

**How it showed.** On 4.0.0, 298 streams came back on new connections, 65 to 115 exposures behind. In the next 120 exposures the rear gained 8.

**Cause.** [The same handshakes](whole-night-collapse.md). And only streams that had been live were gathered from the rear, so each of these had its alerts built for itself.

**Fix.** One `Rota` orders all streams that are behind, however they got there. [The entry](../catching-up.md) has the runs, the cost and what is left.

**Test.** `ConvoysTest.aCrowdThatReconnectsAtManyPlacesGathersAndSharesItsWork`.
