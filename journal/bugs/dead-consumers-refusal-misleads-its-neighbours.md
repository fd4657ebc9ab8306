# One refused consumer made a node tell its neighbours that the end was the beginning

`dead-consumers-refusal-misleads-its-neighbours`. **Found by** an independent test of Kafka's fixes, before their release.

**How it showed.** A librdkafka consumer that resets nothing sought past the end, was refused, and closed. On its machine, `kcat -Q` was then told the partition's start as its end, and `kcat -o end` read all 540 old alerts.

**Cause.** [A refusal outlives its connection](forgotten-group-still-skips.md), and its client was known only by address and id. Every stock librdkafka program has the id `rdkafka`.

**Fix.** Java's client and librdkafka go on numbering their requests when they connect to the same node again. So a refusal has its request's number, and the node that refused does not hand it to a connection that has had that number or a lower one. Neighbours ask that very node, since it leads the partition.
Behind a proxy that cut all connections at the question, and stayed down for 0, 3 or 15 s, librdkafka 2.13.2, kcat and Java's client came back with higher numbers, and got all 540 alerts each time.

| other option | why not |
| --- | --- |
| Forget a refusal when its client closes | A proxy that fails closes in the same way, and the consumer would skip |
| Tell the true end, and refuse a fetch there | A neighbour that has caught up would read the topic again, or stop |
| Undo the sharing | The skip that it mends is worse |

**Cost.** Two more fields in the message among nodes. A refused client that counts anew at the same node goes to the true end. By our reading librdkafka does that only for a node that has left its metadata, and it then asks another.

**What remains** is [open](refused-consumer-is-told-a-wrong-end.md): neighbours are still misled at another node, after a refusal of any other client, or if their numbers are already higher, as a Java program's can be.

**Test.** `RestoredGroupsTest.aRefusedConsumerThatHasEndedMisleadsNoOtherOfItsMachineAndId`, and `RefusalsTest` for who is told apart.
