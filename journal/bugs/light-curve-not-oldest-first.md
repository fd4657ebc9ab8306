# light-curve-not-oldest-first

**Found by** a reading of other brokers' bug reports. `light_curve` said "oldest first", and gave the order of saving.

**Cause.** Ids and times differ in order after `jump=true`.

**Fix.** It sorts by time. `light_curves` keeps the order of the HTTP route, and says so.

**Test.** `test_a_light_curve_is_in_order_of_time_however_it_was_saved`.
