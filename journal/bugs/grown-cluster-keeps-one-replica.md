# A cluster that grew from one node kept one copy of each shard

**Found by** an independent test of changing voters.

**How it showed.** Three nodes called themselves healthy. One lost disk then took a third of the survey. A trial on a young cluster passes, since the exposure files still refill the node.

**Cause.** The default of `replicas`, capped by the number of founders, was written into the settings and the charter as if it had been chosen.

**Fix.** The cap is no longer written down. Each node reports the number that its settings want, and the leader raises the charter's to the least of those, as far as there are nodes. Placement does the rest.
Waiting for every node's word keeps the change from a node of 3.0.0, which would refuse to start under another charter.

An old `replicas=1` beside one founder may be the default or a choice, and nothing stored tells which. Raising it unasked would triple the disk use of someone who chose it. So `status` reports a problem until the operator
raises it, or says with `replicas-chosen` that it is meant. New clusters write that themselves.

Simply founding with three in the charter was the first plan. It forbids going from two nodes back to one, which is how a single node moves to another machine. A cluster may therefore shrink to its founding size until it has had all its replicas.

**Cost.** The second and third node each copy all shards. A grown cluster of 3.0.0 that wants one replica must set one key.

**Test.** The first three of `ResizingTest`.
