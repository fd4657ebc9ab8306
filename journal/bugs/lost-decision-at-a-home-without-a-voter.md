# A lost decision whose home had no voter was never worked out again

**Found by** an independent test of the core, on nine nodes. With one file of decisions deleted from its three keepers, publishing stopped for good. A resend changed nothing, and `go-on` refused.

**Cause.** Only a file's keepers want it, and each looked its batch up in its own ledger. A node that does not vote has none. From eight nodes up, some homes have no voter.

**Fix.** A keeper whose ledger lacks the file asks the leader to work it out (`RedoDecisions`). A leader of 5.0.0 does not answer that, which leaves things as they were.

**Its twin,** `lost-decision-across-the-watermark`, is [mended with the groups' files](late-upload-misnames-a-groups-file.md).

**Test.** `HomesTest.aLostDecisionIsWorkedOutAgainForAHomeWithoutAVoter`.
