# An upgrade onto empty machines took an old go-on for a new loss

**Found by** a reading of the code, before any release had it, and then shown with real nodes of release 3.1.

**How it showed.** A cluster had once had a `go-on`. Its machines were later replaced in turn by empty ones of release 4. The next exposure, which had been taken before the last of them came, got a 409 that spoke of a loss, and so the survey stopped.

**Cause.** The first note of losses counts the go-ons since the leader's process started, by the term in its folder. An empty folder has no term, so every go-on counted.

**Fix.** A voter with an empty folder counts from the term in which the others let it in. One that a `go-on` lets in still counts that order.

**Test.** `GoOnTest.anEmptyFolderThatJoinsLaterHasNotSeenTheOrderButOneThatTookItHas`.
