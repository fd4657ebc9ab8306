# A position file passed an exposure that was saved out of order

**Found by** a reading of [the fix for empty ranges](position-jumps-to-the-end-after-an-empty-range-of-time.md).

**How it showed.** Exposure 3 has a time after `until_mjd`, and exposure 4 is in the range. The file then stands after 4, and the next night's run never hands out 3.

**Cause.** A position is an id, and a range of time leaves out exposures in any place.

**Fix.** The file keeps stretches of ids, each with the time that it was read to. A run with a later end first asks for just the times in between, within each stretch, and notes how far it has come in them.
It needs nothing new of a node.

Holding the position before the first exposure that was left out lost: one mistyped time would hold it for ever, and every run would repeat all since. Ending the range there lost too, since a range promises all its exposures.

The Java client does the same, with the stretches in the parameter `late` of `AlertStream.position`. `listen` gives a position only for going on with the same command, and none at a range's end.

**Cost.** One more request when `until_mjd` has moved. Such an exposure comes after those with higher ids. The line has 512 bytes, with room for six stretches. Past that two are joined, which may repeat alerts.
What a file of an earlier release has passed is not known.

**Test.** In `python/tests/test_positions.py`: `test_a_later_range_hands_out_what_an_earlier_one_passed`, and `test_any_ranges_that_pass_on_a_position_hand_out_each_alert_once`, which takes both clients through seeded ranges and stops.
