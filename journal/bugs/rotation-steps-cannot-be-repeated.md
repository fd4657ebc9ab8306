# rotation-steps-cannot-be-repeated

**Found by** following the guide for credentials.

**Fix.** A second `rekey retire` finds the work done, and succeeds. `--token-file` takes the first line, so a node's own file works in mid rotation, when it has two.

A skipped rolling restart still stalls the next at its first node. That is the step's safety at work: the node has a certificate that the others were never told to trust, and the restart rightly takes no second node down. The guide says to restart the others then.

**Test.** `RekeyingTest.nodesOneStepApartAcceptEachOtherEvenIfStepsAreRepeatedAndNodesAdded` repeats the last step.
