# resend-jumps-past-the-earlier-release-check

**Found by** an independent test of backups. After a restore of a backup of release 3, `resend` without `--jump` issued other bytes under old ids, if the exposure's time had needed a jump at first.

**Cause.** `jump` waives two checks, and the cluster named only the first that failed. `resend` knows that a time was admitted once, so it added `jump` by itself. A person who followed the refusal's advice would have done the same.

**Fix.** The leader names other bytes before any other conflict. A leader of 4.0 does not, so `resend` also never adds `jump` after an exposure of an earlier recipe, unless it has the receipt. The watcher adds it only with receipts, and was right.

**What lost.** A parameter for each check is cleaner, but senders of 4.0 were told to use `jump` for both.

**Cost.** None.

**Test.** `RecipeRestoreEndToEndTest.soItIsAfterAGoOn`.
