# skipped-row-keeps-its-limit

This is `senders/skipped-row-keeps-its-limit`. **Fixed.** **Found by** an independent test of senders. A chip lost a row under `--skip-bad-rows` after its coverage had been sent. It kept its outline, so a star got a false limit. After a restore, the watcher could not make that content again, and held for good.

**Cause.** The sender removed the bad row and the outline, and so told the cluster nothing. The cluster kept the outline that it had, whether from an earlier request or from another sender.

**Fix.** A request of some chips carries one bad row for each chip that lost any, with `badRows=skip` (`Uploads.ofChips`). So the cluster's own rule applies, in release 5.0 too. What 5.0.0 saved with such an outline still comes back: `CoverageSearch` tries the outlines against the logged hash, and so does the cluster for chips of several senders.

**Cost.** Nothing for sound files. The search makes at most about 2,000 tries, which is every choice among 11 doubtful chips or tables. An exposure that comes back keeps its false limit, since its alerts are issued.

**Tests.** `ResendModelEndToEndTest` checks the limits of every chip. `CoverageSearchTest`.
