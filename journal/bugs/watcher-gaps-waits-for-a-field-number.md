# watcher-gaps-waits-for-a-field-number

**Found by** an independent test of the watcher. Under `--gaps`, `20270105T030300_field38.csv` waited for `20270105T030300_field9`, though the guide's loop had copied it.

**Cause.** Any last number was taken for a counter that rsync might have sent out of turn.

**Fix.** Under `--gaps` it is not, if a new time of day comes before it; after a mere date it still is. Nor does any entry wait so whose marker lacks its original's time, since that marker came in the sender's order.

**Test.** `RsyncTest.aNameWithItsOwnTimeHasOvertakenNoShorterName` and `aMarkerWithoutItsOldTimeShowsThatTheSenderKeepsTheOrder`.
