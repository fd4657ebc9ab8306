# After `go-on`, a cut-off node delivered what was given up

**Found by** a review of the promises, and then shown by an independent test.

**How it showed.** A stream that was open on a cut-off node went on to its end after `go-on` had answered. And a reader that followed the guide's recipe
for plain HTTP resumed in the new history, and was not told.

**Cause.** An open stream outlasts its node's last word from a leader by 15 s, so as to survive elections and full links. Nothing kept `go-on` from
being quicker. The recipe left out `digest`.

**Fix.** If any known node is silent, the order waits 20 s: 5 s for a cut-off leader to resign, and 15 s for its side's streams to end. The recipe now
asks for checkpoints, and resumes with the digest. Ending streams after a second without a majority lost: a full link is silent for longer than that.

The wait brought a fault of its own. A caller that gave up after 15 s and asked again never got an answer, and left several orders under way. A repeated order now joins the one that is running.

**What no node can tell.** A reader that resumes with `after=` alone sends the same request whether it read the exposure that was given up, or the one that now has its id. The contract has the second answered. Nor can the id be withheld, since nobody that is left knows of it. So only `digest` protects a reader, and the test's script, which sends none, still shows the second half.

**Cost.** Nearly every `go-on` takes 20 s longer. Bytes that a node has already sent still arrive, and a leader behind a slow link resigns up to 10 s later. The digest covers both.

**Test.** `LostHistoryEndToEndTest.afterGoingOnWithALossAnIdThatIsUsedAgainNeverGivesItsOldAlerts` checks the wait. `aReaderOfWhatWasGivenUpIsToldSoThoughItSendsNoDigest` is expected to fail.
