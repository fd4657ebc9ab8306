# A watcher that is cut off for long loses its chips to the deadline

`cut-off-watcher-counts-as-dead`. **Open. Found by** a reading of [the roll call](../roll-call.md#what-is-left).

Beside other senders, a watcher that no node hears for the deadline and 15 s counts as dead, so that a dead one cannot stop the survey. If it was only cut off, or frozen together with its node, the exposure is saved without its chips. They were never acknowledged. A voter that was away until the leader died may also lack the newest watcher.

The contract wants both that a deadline gives up only silent writers, and that dead ones do not stop the survey.

**A second reader tried to find a fix,** on paper. Take a raft's machine that loses power for good, and one whose cable is pulled for an hour. The cluster receives the same from both for that hour. If it ever saves without the first, it does so without the second.

| option | why it fails |
| --- | --- |
| Wait until a watcher says goodbye, or an operator does | A dead raft stops the survey, which the deadline exists to prevent |
| Count it dead only once its connection is closed | Power loss closes none. An open one already gains two minutes, and any longer time only moves the edge |
| Add its chips afterwards | The exposure's alerts are issued, and later ones depend on them |

So the operator must choose, and `--at-least` is that choice: by default no watcher with over a tenth of the chips is ever given up.

**Test.** `DeadlineSimulationTest.aWatcherThatIsOnlyCutOffIsStillAwaitedWhenItIsHeardAgain` is expected to fail.
