# status-well-before-votes-move

**Found by** an audit of the tests. [The fix](status-all-well-before-the-votes-have-moved.md) for a status that was well before a new node had its vote was made from logs alone, and no test forced that order.

**A wrong guess.** We wrote that test, saw it pass, and called the code right. Then `PromotionGuideEndToEndTest` failed in the same way on a busy machine: `status` exited 0 within 0.2 s of the third node's start, the first was killed, and nobody was elected.

**Cause.** The status asked which voters could be changed to *now*. That is nobody until the leader has called each newcomer back, and while the placement is worked out. A node that had just reported was thus connected, and waited for nothing.
By reading, there was a second gap: Raft counts a new voter as soon as the change is appended, before the others have it.

**Fix.** A node waits from when it is due to vote until its change is committed.

**Tests.** `MembershipTest` has one for each of the three stages: `...BeforeTheLeaderHasCalledItBack`, `...BeforeTheMapNamesIt` and `aNewVoterIsShownAsWaitingUntilItsChangeIsCommitted`.
