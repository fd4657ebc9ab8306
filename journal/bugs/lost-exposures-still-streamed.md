# After `go-on`, a cut-off node delivered what was given up

**Found by** a review of the promises, and then shown by an independent test.

**How it showed.** A stream that was open on a cut-off node went on to its end after `go-on` had answered. And a reader that followed the guide's recipe
for plain HTTP resumed in the new history, and was not told.

**Cause.** An open stream outlasts its node's last word from a leader by 15 s, so as to survive elections and full links. Nothing kept `go-on` from
being quicker. And a reader that resumes with `after=` alone sends the same request whether it read the exposure that was given up, or the one that now has its id.

**Fix.** If any known node is silent, the order waits 20 s: 5 s for a cut-off leader to resign, and 15 s for its side's streams to end.
Ending streams after a second without a majority lost: a full link is silent for longer than that.

The wait brought a fault of its own. A caller that gave up after 15 s and asked again never got an answer, and left several orders under way. A repeated order now joins the one that is running.

Release 3 left the second half open, since it had promised to answer the reader of the new exposure. Release 4 [logs each loss](../editions-and-receipts.md), and refuses both readers until they send a digest.

**Cost.** Nearly every `go-on` takes 20 s longer. Bytes that a node has already sent still arrive, and a leader behind a slow link resigns up to 10 s later. The digest covers both.

**Limit.** `from=` without `digest` is also how a new reader starts, so it cannot be refused.

**Tests.** `LostHistoryEndToEndTest.afterGoingOnWithALossAnIdThatIsUsedAgainNeverGivesItsOldAlerts` checks the wait, and `aReaderOfWhatWasGivenUpIsToldSoThoughItSendsNoDigest` the refusal.
