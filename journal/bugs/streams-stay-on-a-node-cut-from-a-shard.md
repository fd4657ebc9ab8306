# Subscribers stayed on a node that could not reach a shard

**Found by** an independent test of partial network faults. Two of nine nodes lost their links to all replicas of some shards, but still reached the leader. Stock clients stayed 45 s on each, and so got alerts 91 s late.

**Cause.** `/readyz/streams` looked only at the leader and at the node's own shards.

**Fix.** `PeerHealth` notes the peers that calls fail to reach, and `ShardReach` looks for a shard that has no other replica. After a second of that `/readyz/streams` says no, and after 10 s streams are cut and refused.
The node pings those replicas meanwhile, so it stays unfit after its subscribers have left, and recovers by itself.
A shard does not count if the leader misses all its replicas too, which it now tells every node in a field that only voters used to get.
Under the same fault, the clients now wait 4 s at most.

**The option that lost** was to go by how long live streams have waited. In an overload or beside a dead shard all nodes would say no, a balancer would drop every stream, and the crowd's return would add to the load.

**What stays.** Where only large replies are lost, pings prove nothing. The node then learns of the fault from calls whose connections break, and is fit again 15 s after the last.
Replicas that answer one node slowly count as reached.

**Cost.** Such a node also sends away streams whose filters do not need the shard.

**Test.** `ShardReachTest`.
