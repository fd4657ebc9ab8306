# status-well-before-votes-move

**Found by** an audit of the tests. [The fix](status-all-well-before-the-votes-have-moved.md) for a status that was well before a new node had its vote was made from logs alone, and no test forced that order.

**Fix.** The code was right. A simulated cluster now grows from one node to three while the new nodes cannot take the exposure files, so the map cannot name them as voters.

**Test.** `MembershipTest.aNodeThatIsDueToVoteIsShownAsWaitingBeforeTheMapNamesIt`.
