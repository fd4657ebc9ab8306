# A promoted cluster's plan cannot be replanned

`promoted-plan-cannot-be-replanned`. **Found by** an independent test of the operator's procedures. After `promote --host`, the node's folder was copied to its machine. When that lost its data, `cluster replan` refused with "node 0 still has its log", and named no remedy.

**Cause.** A promotion founds the log inside the plan, and `replan` refused any log, even one that never ran.

**Fix.** It goes on past a log that was only founded, if the node is another machine's. It deletes nothing. Any other log is still refused, and the message now says to move the data folder away. It costs nothing.

**Tests.** In `FolderStatesTest`: `aPlanForOtherMachinesIsReplannedThoughItHoldsALogThatNeverRan` and `aClusterThatCouldStartHereIsNotReplanned`.
