# One node counted as two voters

**Found by** an independent test of the core, from a lead in a review.

**How it showed.** Of five voters, a dead one's host name came to lead to a living one. Two running nodes then gave a 201,
and the other three later went on without that exposure. Receipts for files were doubled in the same way.

**Cause.** TLS proved only that the other end had a certificate of the cluster. No call said whom it was for, and an answer was
credited to the node that had been dialled.

**Fix.** A connection's first frame names the cluster and the node that it is meant for, on the peer port and on the log's. Any
other node refuses each call on it, and logs that once. The refusal is the transport's, so it is no sign of life either.

A field in each request's header would have needed a new version of the protocol, or a feature level, which a node
cannot learn before it has called somebody. 3.0.0 reads only the first byte of that frame, so the two releases still mix.

**Cost.** Calls to and from a node that still runs 3.0.0 are not checked.

**Test.** `TlsNetworkTest.aCallForAnotherNodeOrFromAnotherClusterNeverReachesTheHandler`.
