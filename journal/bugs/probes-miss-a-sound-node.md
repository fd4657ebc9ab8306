# A probe that hung or failed hid a sound node

**Found by** an independent test of `listen` on a stalled node, and then by reading `NodeWatch`.

**How it showed.** With fake nodes, a stream stayed on a frozen node for as long as its own limit of silence allowed, in two cases: the next two nodes of five were frozen or unfit too, or one question to the only sound node was never answered.

**Cause.** Only the next two nodes were ever asked, and a node was not asked again while a question to it was open. The Python package had both rules too.

**Fix.** A node that says no, or nothing for 0.6 s, makes room for the next, up to eight. An open question is put again every 2 s, and the first answer counts. Replacing it would never hear from a node that is over 2 s away.
Nodes are now asked at different times, so on a link that is slow to all of them an old question's yes could arrive while the present node's answer is on its way. So a yes counts against a silent node only if it was asked for later.

**Cost.** While its node is unfit, a subscriber may ask nine nodes where it asked three.

**Tests.** `NodeWatchTest.aFitNodeIsFoundBehindOthersThatAreNot` and `aNodeIsAskedAgainThoughAQuestionToItWasLost`, and `test_node_watch.py`.
