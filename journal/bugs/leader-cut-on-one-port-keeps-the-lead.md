# A leader that only its log connected kept the lead

**Found by** an independent test of elections, with a firewall that closed the leader's message port both ways and left the log's open. 4.0.0 did it too.

**How it showed.** Every node answered uploads with 503 for as long as the rule stayed, which was up to 154 s. The two sound nodes cut their streams, and the leader blamed them.

**Cause.** Raft saw a majority. The leader knew that it failed at staying in touch, but it finds an heir by a call or by a heartbeat, and both use the closed port. [The earlier fix](leader-nobody-can-call-stops-cluster.md) covered each direction alone.

**Fix.** After 15 s of that, it hands over to the unheard voters after itself in turn, unasked (`Succession.giveWayBlindly`). Raft gives the lead only to one that holds every entry.

**The first fix had two faults,** which another independent test found. Each leader began with the lowest id, so the lead went to and fro between two nodes that were cut off.
And it rested after such a hand-over, so that the lead would settle if all were cut off alike. That left the lead on a cut-off node for 91 s after the others had mended, and the rests double. In independent reruns these two cases now took 25 s and 1 s.

| option | why not |
| --- | --- |
| Step down with no heir | It has as good a log as any, and could win again |
| Hand over as soon as the duty fails, at 4 s | On starved processors heartbeats are that late, and [elections went round](starved-elections-go-round.md) before |
| Ask over the log's connections | A new message needs a feature level, and would not help in a mixed cluster |

**Cost.** About 20 s without uploads for each cut-off node that gets the lead. While no majority is connected, the lead moves on that often.

The check at first added a task to every tick of a sound leader. That shifted the simulation's seeded timing, and four unrelated tests missed their bounds, in `ThreeSitesTest`, `ScreeningCostTest` and `CatchingUpTest`.
It now runs only when a duty fails. So those bounds hold for their own schedule, and not for every one.

**Tests.** `GivingWayTest.aLeaderThatOnlyItsLogConnectsHandsOver` fails without the fix. `theLeadFindsAnyMajorityThatMendsAfterOnlyTheLogConnectedAll` is for the first fix's faults.
