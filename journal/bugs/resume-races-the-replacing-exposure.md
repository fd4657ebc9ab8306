# A reader resumed in another history, if that was saved at the right moment

**Found by** a reading of the code, before any release had it. On a real node, readers that kept asking with `after=` got one 200 in 30 replaced exposures.

**Cause.** The check for a lost exposure came first, and passed if the exposure was not saved. The stream's start was worked out next, by which time the replacement could be saved and decided. A reader that waits for the resend after a restore asks at just that time.

**Fix.** The watermarks are read first. The stream resumes only in an exposure that they hold, so the check that follows sees it.

**Test.** `StreamRangeTest` saves the replacement before each read in turn.
