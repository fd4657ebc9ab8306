# Orders that wait after a loss overflow a receipt

**Found by** reading, and then shown with 2,000 withdrawals that five lost exposures had carried.

**Cause.** New orders are refused once their labels pass 12,000 characters, so that two receipts fit in a request's line. Those that a loss puts back were not held to that, and the next new exposure took them all. Its receipt could then be too long to send.

**Fix.** A new exposure takes all columns, and the oldest withdrawals that fit. The rest go with the next exposures, and new orders are refused meanwhile. A resend with its receipt takes what it took before.

**What lost.** A receipt could name the surplus by a hash, so that all take effect at once. But after a second loss nobody could give so many orders again, and that exposure would never get its bytes back.

That choice [gave wrong alerts](withdrawals-lapse-after-loss.md), and was undone.
