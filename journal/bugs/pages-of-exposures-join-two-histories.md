# The pages of `/v1/exposures` could join two histories

**Found by** a reading of the routes, after the same fault was fixed for coverage. `next` was a bare id, so a later page was answered for other times, and by a survey that had lost the earlier pages' exposures.

**Fix.** `next` is sealed with the times, the digest of what was decided, and a hash of the backlog, which is listed too and has no digest. Later pages end with what was saved at the first.

A number is still taken, and is given while a node of 4.0 is in the cluster. Hiding the seal in a number's upper bits lost: a node of 4.0 would take it for a late id, and end the list in silence.

The same reading showed two more faults.

- A mirror that had not reached a page's exposure said 409, as for a loss. It now catches up, or says 503.
- A `next` of 4.0 was followed for a query with `log10` or `power`, though rows with a 0 now rank elsewhere. It is refused, like that of a watchlist, a region or coverage, and the refusal says to start again.

**Cost.** `next` is a text, and a page that has one takes three more reads of the log.

**Tests.** In `FixedAnswersEndToEndTest`: `pagesOfExposuresAreOfOneMomentHistoryAndRange` and `aPageOfRelease4IsRefusedWhereItCannotBeFollowed`. `MirrorAloneEndToEndTest.aLaterPageOfWhatItLacksIsNoLoss`.
`RoutesEndToEndTest.exposuresArePaged` expected the id 5, and now follows `next` to exposures 5 and 6 on another node.
