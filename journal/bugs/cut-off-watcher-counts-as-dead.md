# A watcher that is cut off for long loses its chips to the deadline

**Open,** and known only from reading [the roll call](../roll-call.md#what-is-left).

Beside other senders, a watcher that no node hears for the deadline and 15 s counts as dead, so that a dead one cannot stop the survey. If it was only cut off, or frozen together with its node, the exposure is saved without its chips. They were never acknowledged. A voter that was away until the leader died may also lack the newest watcher.

The contract wants both that a deadline gives up only silent writers, and that dead ones do not stop the survey. From the cluster's side the two look alike, but nobody else has yet tried to find a fix, and no test shows it.
