# A watcher that was cut off for long lost its chips to the deadline

`cut-off-watcher-counts-as-dead`. **Found by** a reading of [the roll call](../roll-call.md).

**How it showed.** Beside other senders, a watcher that no node heard for the deadline and 15 s counted as dead, and the exposure was saved without its chips. So did one that was killed or stopped for that long. A voter that had been away could also lead without knowing of the newest watcher.

**The proof that kept it open** said that a raft's machine without power and one whose cable is pulled look alike, so whatever goes on without the first loses the chips of the second. That is true. But it took for granted that the survey must go on without the first.
The contract asks that only of dead *writers*, and says that a watcher never lets the deadline run while a fault keeps it from sending. The brief prefers a delay to a loss. And by default a dead watcher with over a tenth of the chips already stopped the survey.

**Fix.** Time alone gives no watcher up. [Evidence or an operator does](../roll-call.md#when-a-watcher-stops-counting), and `status` names the watcher and the command. A new leader takes the newest list among a majority of the voters.

**Cost.** A machine that dies with its watcher now stops the survey until it is back, or somebody runs `skip --watcher`. Writers that die behind a running watcher, and workers that send over HTTP, still do not. There are two new messages and an admin route. The node no longer vouches for open connections.

**Tests.** In `DeadlineSimulationTest`, `aWatcherThatIsOnlyCutOffIsStillAwaitedWhenItIsHeardAgain` was the expected failure, and the six tests after it have the other cases. `ChipManifestsEndToEndTest.aWatcherThatIsGoneHoldsTheDeadlineUntilItIsSkipped` has the command.

Four tests asserted that a watcher is given up after a time, which is this bug. Two of them now assert that it is not. The two of the open connection went with that mechanism, since a closed one now holds the deadline too.
