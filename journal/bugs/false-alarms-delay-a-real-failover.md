# False alarms delayed a real failover

`false-alarms-delay-a-real-failover`. **Found by** [the timing of a lost site](../figures-of-release-5.md#the-leaders-site-on-a-quiet-machine). 5.0.0 waited 10 and 8 s in the two runs in which the rig had frozen leaders just before, and 4.1 s in the third.

**Cause.** After two or three leaders had paused and come back, a voter bore with any silent leader for 2 or 4 s, [for the sake of starved ones](starved-elections-go-round.md). It did so for a dead leader too.
That is no regression. 4.1.0 has the same rule, and its runs had merely needed no freeze.

**Fix.** A starved or frozen process's kernel still takes connections. So after 0.3 s of silence a voter connects to its leader's port. If that is refused, or not answered in 0.3 s, the leader seems gone.
Such a leader is borne with only for false alarms in which the leader seemed gone too, as when a host pauses whole machines or a link stalls. It changes only when a pre-vote is asked for or granted.

**Cost.** One empty connection from each voter for each silence of 0.3 s. Where whole machines pause, there may be two more elections before the voters have learnt that. A leader that freezes for good after such a spell is still borne with for up to 4 s.

**Tests.** `ForbearanceTest.aLeaderThatIsGoneIsBorneWithOnlyIfOthersSeemedSoAndWereNot` and `TlsNetworkTest.aKnockIsAnsweredForAFrozenProcessAndNotForADeadOne`.
