# A majority that was loaded with a grid could not begin

**Found by** an independent test of [the fix for restored majorities](restored-majority-cannot-begin.md). Three of four machines had the same load, and `go-on` said that they differed.

**Cause.** A node without a vote is spared a large grid's register, so its contents are written otherwise.

**Fix.** Such a node need only end at the same exposure. It cannot found the cluster, and it checks its load after the founding, as ever.

**Test.** `UnlikeLoadsEndToEndTest.soItDoesBesideANodeThatWasSparedAGridsRegister`. Without the fix, `go-on` refuses.
