# go-on-given-twice

**Found by** `RandomFaultsTest`, which gives the order for as long as a voter says that it waits, and so sometimes twice.

**Cause.** The order was answered as soon as each voter had noted it. Until a voter took it up, it reported its old standing, so a second order could be made without the first one's break. Voters that took different ones were rivals. And any order ended a voter's session, even the one that this session followed, though every call between nodes may arrive twice.

**Fix.** A voter answers the order once a session follows it, or the guard has declined it. It keeps the order until then, so a failed write no longer drops it, and it knows a repeat. Only voters that reported are waited for, so a paused machine adds nothing.

**What is left.** Two operators who give the order at the same moment through two nodes still make two, and each voter follows the one with the higher term.

**Test.** `GoOnTest.itIsAnsweredOnceTheVotersHaveTakenIt` and `anOrderThatArrivesTwiceRestartsNoVoter` failed before. `itMayBeGivenAgainAndAgain` is seeded, and passed on its first eight seeds before too: the window is narrow.
