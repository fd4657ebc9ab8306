# cut-at-a-new-recipe-drops-the-last-block

**Found by** one failure of `RecipeChangeEndToEndTest` in a full run on a busy machine: a reader that resumed after the cut at a new recipe was cut again.

**Repeating it.** 1,500 rounds of the same two requests passed, and we wrongly suspected shared builds that are dropped when their stream leaves. With a random start, about one stream in twelve lacked the last old exposure. Nothing was lost, since the reader saw a cut and resumed, but the manual promises one cut, after the last old alert.

**Cause.** The cut waited until the connection held no memory. A page that two blocks share counts for the first, so a small last block could weigh nothing while it was still queued.

**Fix.** The cut waits for the queue and the writes themselves.

**Test.** `RecipeChangeEndToEndTest.theCutComesAfterTheLastOldAlertWhereverTheStreamStarts`.
