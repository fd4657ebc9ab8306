# A node that is behind

**The problem.** On three simulated sites, one site was away for 22 s. For 44 s after it returned `status` showed all well, while its voter lacked up to 218 exposure files. It then won an election, and alerts stopped for 54 s. In another test a planned restart handed the lead to a node whose shards lagged, which stopped Kafka.

**Cause.** Health counted causes. A voter owed files only after a rejoin, and a shard was behind only below the delete watermark. A partition is neither. The heir was chosen by its log and its duties, and an election by the log alone.

## Who judges

| option | verdict |
| --- | --- |
| The node counts the files that its ledger names and its disk lacks | Its ledger is stale just when it matters, and any file in flight would count |
| The same, for files that it has lacked for some seconds | After a partition the clock starts late, so it looks well for those seconds |
| The leader compares exposure ids | A backlog logs the decision of an old exposure now, so sound voters would look behind |
| The leader compares the number of the first logged file that the voter lacks or has not heard of, and each shard's position, with what the ledger had 4 s ago | Chosen. The first report after any absence is judged rightly |

Every voter keeps that 4 s of history, so an election does not reset it. A node that is behind in this way stays ready for clients, since its streams read from any replica; `NodeLag` still turns them away after 10 s, or [sooner after an absence](bugs/returned-node-holds-subscribers.md).

## Who leads

Voters rank as caught up, partly so, or behind. A voter with no shard, or with a few that are being copied, is in the middle: it is not a first choice, but a leader does not step down for that, or every rebalancing would move the lead.

Refusing the lead outright was never an option. A voter that lacks files may have the longest log, and is then the only one that can win. So the rank is advice:

- Hand-overs ask the ranks in turn.
- In an election a worse voter waits 3 s, and stops waiting once a candidate shows it a shorter log. The cost is at most 3 s, when the better voters have failed together with the leader.
- A leader that is 10 s behind gives way as at any other duty, and only to a voter that has caught up. That brings the doubling rests with it, so an overload that slows each leader in turn cannot keep the lead moving. It has more grace than the others because a backlog makes it the busiest node.

**Not changed.** A returning voter still fetches one file at a time.

**Tests.** `BehindTest` in the simulation, and `DeferenceTest` on real Raft.
