# go-on-in-a-mixed-cluster-refuses-without

**Found by** an independent test of upgrades. Halfway through an upgrade from 3.1, `go-on --without 2` was refused, and a `go-on` that named nobody gave up the silent voter.

**Cause.** The command asked the first node that answered, and only nodes of release 4 check the names.

**Fix.** The order always has a parameter that release 3 refuses, and the command passes over a node that refuses one. If only such nodes answer, it says so.

**Cost.** If every running node is of 4.0 and nobody is to be named, the order needs that release's command.

**Test.** `GoOnCommandTest.aNodeOfRelease3NeverGivesUpAVoterUnnamed`.
