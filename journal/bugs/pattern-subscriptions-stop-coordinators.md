# pattern-subscriptions-stop-coordinators

**Found by** an independent test of subscribers' memory, also in 5.0.0. 2,000 anonymous groups with a pattern of 4,096 partitions ended two of three nodes of 1,024 MiB within a minute.

**Cause.** [Assignments passed no admission](anonymous-patterns-fill-every-logins-store.md), so strangers could fill the store's 32 MiB. Those took over 800 MB of the coordinator's heap.

**Fix.** That admission. In the same run 1,824 of the groups are refused, and all nodes live.

**Open in part.** The store's size does not follow `memory-mib`. By estimate, about a dozen logins that each fill their 2 MiB with assignments can still end a small node. We have not run that, and it has no test.
