# Clients that read all commits ended a small node

`reading-all-commits-stops-node`. **Fixed. Found by** [the list of what subscribers hold](../subscribers-memory.md), and then shown on a real node.

**How it showed.** A node of 512 MiB had as many anonymous commits as it stores. 150 connections each asked for all commits of 100 groups, in a request of 700 bytes. The node ended with `OutOfMemoryError` before any had its answer of 1 MB.

**The cause.** Kafka's coordinator gives such an answer as objects, a group at a time. All requests gathered theirs side by side, and each was charged only once it was whole.

**The fix.** Requests whose answers are as large as what is stored take turns, two at once and fairly among clients (`GroupListings`). Those are: all commits of a group, descriptions of groups, and the list of groups. The same 150 are now answered in 4 s.

**What it costs.** Such a request waits up to 20 s for its turn, and its connection is then closed. A consumer names its partitions, and takes no turn.

**Test.** `ManyPartitionsTest.listingsOfGroupsTakeTurnsAndAConsumersOwnRequestsDoNot`.
