# A mirror answered 400 for a column that had just been declared

**Found by** an independent test of the operator's tools, as a suspect.

**How it showed.** Right after `columns add`, a filter on that column was a 200 on the node and a 400 on its mirror, in 3 of 3 tries. A client does not try again after a 400.

**Cause.** Before it refuses a name, a mirror asks how far the cluster is. The answer named only the last exposure, and a column comes with a later poll.

**Fix.** The answer also has the mark of the cluster's columns, and passes down a chain of mirrors as before. The mirror waits up to 3 s for them, and otherwise answers 503. Waiting for an outlook that is newer than the request lost: it needs no new field, but every misspelt name would take seconds.

**Cost.** A node makes a second quorum read for each such question, which mirrors ask about once a second and share. The field is optional, and an earlier release skips it. Behind a node or a mirror of 4.0.0 the 400 stays.

**Test.** `MirrorOrdersTest.onceItHasCaughtUpItHasEveryAcknowledgedColumn`.
