# A lost node's readers all move to the next

`lost-nodes-readers-all-move-to-the-next`. **Found by** [a run on many machines](../two-billion-objects.md). One node took all the readers of a dead one, and fell behind. In [later runs](../figures-of-release-5.md), 1,500 attempts to resume were refused after each death. **It is not fixed.**

**Cause.** Both clients go to the next node of their list (`NodeWatch.moveOn`), and readers mostly share one list.

**Why it is open.** Choosing at random would spread them, but would also ignore an order in which a subscriber has put near nodes first. That choice has not been measured.

**Test**, expected to fail: `LostNodeTest.itsReadersSpreadOverTheOthers`, for the Java client.
