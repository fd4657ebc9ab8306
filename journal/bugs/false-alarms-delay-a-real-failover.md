# False alarms delayed a real failover

`false-alarms-delay-a-real-failover`. **Found by** [the timing of a lost site](../figures-of-release-5.md#the-leaders-site-on-a-quiet-machine). 5.0.0 waited 10 and 8 s in the two runs in which the rig had frozen leaders just before, and 4.1 s in the third.

**Cause.** After two or three leaders had paused and come back, a voter bore with any silent leader for 2 or 4 s, [for the sake of starved ones](starved-elections-go-round.md). It did so for a dead leader too.
That is no regression. 4.1.0 has the same rule, and its runs had merely needed no freeze.

**Fix.** A starved or frozen process's kernel still takes connections. So after 0.3 s of silence a voter connects to its leader's port. If that is refused, or not answered in 0.3 s, the leader seems gone.
Such a leader is borne with only for false alarms in which the leader seemed gone too, as when a host pauses whole machines or a link stalls. It changes only when a pre-vote is asked for or granted.

All nodes shared four cores, so the loads are light: four exposures of 200 rows a second for the six nodes in three sites. Leaders were first frozen for 3 s, three or more times.

| the longest wait, s | 4.1.0 | 5.0.0 | with the fix |
| --- | --- | --- | --- |
| the leader's site is cut off, and with it the node of the telescope and the subscriber | 5.6 | 5.8 | 3.1 |
| it is cut off, and they are elsewhere | | 5.8 | 1.6, 1.8 |
| `bench-failover --scale 0.05` on three nodes: the first kill after six freezes | | 5.4 | 1.5 |

In the first row the rig's own clients take 2 s to leave their node. The peak load of the first timing was not run again.

## What is left of a failover

`bench paced --kill leader` with 3,000 detections an exposure, histories of 91 and 208 subscribers waited 1.4 s at worst, where the median was 0.1 s.
The slowest upload took 0.87 s, of which 0.7 to 0.8 s are [the election's timer](../shorter-election.md). The rest is the work of the four or five exposures that had queued. So the 12 to 15 s at full size are not the election's.

In `bench-failover`, one frozen leader cost 1.6 to 1.8 s, where 0.8 s was usual. From the third freeze within two minutes, the frozen node's own subscriber waited 2.9 to 5.2 s, though the others had the exposure.
That matches the forbearance, since a new stream needs a leader to check its position. We left that as it is.

**Cost.** One empty connection from each voter for each silence of 0.3 s. Where whole machines pause, there may be two more elections before the voters have learnt that. A leader that freezes for good after such a spell is still borne with for up to 4 s.

**Tests.** `ForbearanceTest.aLeaderThatIsGoneIsBorneWithOnlyIfOthersSeemedSoAndWereNot` and `TlsNetworkTest.aKnockIsAnsweredForAFrozenProcessAndNotForADeadOne`.
