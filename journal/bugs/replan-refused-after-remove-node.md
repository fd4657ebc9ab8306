# replan-refused-after-remove-node

**Found by** an independent test of the operator's commands. Once a machine had been replaced, a restore needed a new folder, and so new tokens and certificates for everyone.

**Cause.** Founders had to be the first entries of `nodes`, which keeps removed addresses.

**Fix.** Founding again writes `removed-nodes`, and the founders are the others. `remove-node` does not write it, since that would change who a running cluster's first voters were. Numbering the nodes anew would have changed their certificates and folders.

**Test.** As for [restore-forgets-added-node](restore-forgets-added-node.md).
