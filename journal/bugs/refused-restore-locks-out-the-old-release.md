# refused-restore-locks-out-the-old-release

**Found by** an independent test of upkeep. A refused restore left this release's label in an older folder, which its own release then refused.

**Cause.** Opening a data folder labels it, and the check came after that. `cluster found` did the same.

**Fix.** Both look at names alone first, for every node, and open nothing that has run.

**Test.** As for [restore-into-used-cluster](restore-into-used-cluster.md), which labels the folder as format 2 and compares all names.
