# Leading Kafka's consumers away from a lost node

## The problem

A frozen or cut-off node gives no error, and a client asks for the view only after one. [Stock consumers waited past the minute](bugs/stock-consumer-waits-for-a-frozen-node.md), though their partitions had moved within 3 s.

| client | it waits for | it then asks for the view at |
| --- | --- | --- |
| Java | `request.timeout.ms`, 30 s | the connection with the fewest requests in flight |
| librdkafka | `socket.timeout.ms` and the fetch's wait, 60.5 s | the one that it has used last, but never the coordinator's |
| kafka-python 2.3 | `request_timeout_ms`, 305 s | any idle connection. It fetches nothing until that answers |
| aiokafka 0.10 | `request_timeout_ms`, 40 s | any node, at random |

## What was measured

Three nodes, or three brokers of Kafka 4.4, shared three cores with all clients, and had new records every second. Each figure is a partition's longest pause in seconds, over one run with a frozen coordinator and one with another frozen node.
Java 4.4 and librdkafka 2.13 ran with both group protocols and with `assign`, and kcat had librdkafka 2.0.2. The runs of 5.0.0 had librdkafka 2.3, without the new protocol. Runs ended 100 s after the fault, or 130 s on Kafka.

| client | Kafka | 5.0.0 | now |
| --- | --- | --- | --- |
| **all three partitions** | | | |
| Java | 30 to 31 | 30 to 31 | 1 to 2 |
| librdkafka and kcat | 11 to 91 | 48 to 62 | 2 to 4 |
| kafka-python | over 130 | over 100 | 2 |
| aiokafka | 40 to 43 | 40 to 80 | 2 or 41 |
| **one partition, on that node** | | | |
| Java | 30 | 30 | 30 |
| librdkafka and kcat, in a group | 55 to 91 | 46 to 61 | 12 to 62 |
| the same, with `assign` | 60 to 61 | 60 to 61 | 61 to 71 |
| kafka-python, in a group | 23, or over 130 | 17, or over 100 | 12 to 21, but once over 86 for another member |
| the same, with `assign` | over 130 | over 100 | over 100 |
| aiokafka | 40 to 47 | 40 to over 100 | 40 to 80 |

With eight partitions and a node whose packets were dropped, groups of one, three and four members paused for 2 to 4 s. The exceptions were aiokafka's larger groups, at 40 s, and kafka-python's group of four, which had not recovered after 74 s in either run.

A consumer that starts with the lost node first among its addresses had its alerts within 4 s in librdkafka, 7 s in kafka-python, 31 s in Java and 41 s in aiokafka. That is up to the client alone.

## The options

| option | outcome |
| --- | --- |
| Fail a fetch with `NOT_LEADER_OR_FOLLOWER` | Chosen. The connection that failed is then the idle one and the last used, so the client asks there. A second failure, 4 s later, mends a client that has asked a node which was only cut from its peers |
| Close the connections | On paper. That leaves the frozen node's as the only one to ask, and kcat ends once all are down |
| Close only kafka-python's, at a heartbeat or while quiet | Chosen too, 15 s after the loss. It then prefers a new connection to a busy one, which frees a member whose only partition was there |
| Partitions that go round the nodes | Chosen at first, and [then an order that does not repeat](bugs/round-robin-member-waits-for-a-frozen-node.md). In order, a group of three had a member on each node, so the error never reached the one that needed it. The leader turns it on once all nodes have release 5.1. [An earlier run](kafka-front.md#what-was-measured) found no gain in serving a part beside its shards, but only on three nodes |
| Have each client keep a spare connection | On paper. A node can only close it, and librdkafka then asks the frozen node |
| Close kafka-python's idle connections in advance | On paper. It opens another each time, and logs an error |
| Tell each kafka-python of only two nodes, between which its partitions alternate | Not built. A member with two partitions would then have no idle connection. All nodes must pick the same pair for it |
| Leave a kafka-python alone whose partitions have not moved | Chosen, [for members of groups](bugs/refused-fetch-sends-kafka-python-to-the-frozen-node.md) |

A node used to turn all clients away after 4 s without a leader. In a slow election that sent them to the frozen node, so it is now 10 s. A consumer that fetches only from a node that is cut from its peers waits that much longer.

## A wrong guess

kafka-python with `assign` lost all its partitions on 5.0.0, and we took that for a stall before the fault. Its log showed otherwise: if the living nodes answer just as it sends to the frozen one, it blocks on that one alone, with their answers unread. So a quiet connection is closed even if it has fetched.

## The read after the upgrade

[That read](features-together.md) timed out at 60 s under a load average near 300. On three cores of its own, after 4.1's 320 exposures and a rolling upgrade, kcat had its first alert in 4.3 s, and all 640,000 in 23 s. So that machine was starved.
