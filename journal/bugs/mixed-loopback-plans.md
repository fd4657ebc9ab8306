# A plan could mix loopback with other addresses

**Found by** an independent test of the operator's commands. `cluster plan sky0.example.org localhost:7410` succeeded, though no other machine can reach the second node.

**Cause.** Only `add-node` had the check.

**Fix.** `cluster plan` refuses, and names the loopback addresses. Settings that exist already are read as before.

**Cost.** A trial on one machine that mixed its own name with `localhost` must use one of the two.

**Test.** `FolderStatesTest.aPlanThatMixesLoopbackWithOtherAddressesIsRefused`.
