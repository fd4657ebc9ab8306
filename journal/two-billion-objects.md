# Two billion objects on the fewest machines

## The question

No release since 2.0 has run with billions of objects. Those runs spread them over 100 machines, and observed a part of the sky that the grid of stars
did not reach, so the billions lay unread. One machine here has no room for three copies of them, and its nodes would share one disk and one page cache.

With each disk mostly full, and every exposure pointed at the grid, does a night still reach 300 subscribers in time? What does the loss of a machine
at the peak cost them, how long do its shards take to heal, and what does adding machines cost? What would saturate at 100 machines?
