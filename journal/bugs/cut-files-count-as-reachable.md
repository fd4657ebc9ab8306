# A node with cut exposure files was reachable

**Found by** a review of the design, and then shown by an independent test of faults.

**How it showed.** A node started with two files cut to half, and was `reachable` at once. The operator wiped the next node, and no good copy was left.

**Cause.** A name in the folder counted as the file. The scrub would have found it, minutes later.

**Fix.** A file from an earlier process counts only once it has been read against its hash, for being reachable and for a change of voters. Comparing sizes would be cheaper, and would miss flipped bits and zeroed blocks.
Damage that is found in this way causes no further rejoining, since the one at the start has voided all receipts.

**Cost.** After a restart a voter is reachable, and `/readyz` is 200, only when it has read its files: up to `log-slack-mib`, 4 GiB by default. It votes and takes uploads meanwhile.

**Test.** `LastCopiesTest.aNodeIsReachableOnlyOnceItHasReadOrReplacedTheFilesThatItStartsWith`.
