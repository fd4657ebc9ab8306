# `promote` passed a damaged outlook, and lost acknowledged orders

**Found by** an independent test of backups and promotion.

**How it showed.** A withdrawal and a column awaited an exposure. With one bit flipped in the mirror's `register/outlook`, `promote` exited with 0, and the new cluster had neither.

**Cause.** A file that was missing, damaged or unreadable counted as the outlook of release 3, which is empty. That was meant for a mirror whose upstream tells it again.

**Fix.** [The outlook is kept twice, and is unknown without both](../mirror-outlook.md). A promotion then refuses. The same mistake was in the register's `tail`: a lost one counted as empty, and up to 1,023 exposures went with their riders. That is refused too.

A refusal alone would make the survey's last copy useless, so `--despite-damage` goes on, with the columns that the rows carry. Going on with a warning lost, since a promotion cannot be undone and another mirror may be whole.

**Cost.** A second small file, and one option.

**Tests.** `MirrorOrdersTest`, for files that are flipped, cut, lost, unreadable or older. `PromotionStepsTest.aLostTailIsGivenUpOnlyAtTheOperatorsWord`.
