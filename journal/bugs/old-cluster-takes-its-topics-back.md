# An old cluster that still runs takes its topics back

**Still open.**

**Found by** an independent test that left a cluster running beside its restored copy. It saw 5,000 repeats.

**Cause.** A fence ends one writer. The old cluster's next one finds its own history in the position, and takes over as a restored cluster would.

**What was weighed.** A position could name the clusters that were fenced, and those would halt. But then a restored copy that is only a trial would halt the survey's own publisher for good, where it now costs repeats.
That needs a way for an operator to say which is meant. Nothing was built.

**Test.** `TakeOverTest.anAncestorThatStillRunsDoesNotTakeItsTopicBack` is expected to fail.
