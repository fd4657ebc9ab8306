# listed-columns-slow-a-watchlist

**Open. Found by** an independent test of public watchlists, on busy cores. One of 16 MiB with nothing but comments such as `#1 ra[deg]` took about 15 s to read. [The rules for units](units-line-with-mjd-ignored.md) made `#a=Jy` take 9 s and `#1 ra:[deg]` 17 s, where each had taken 2 s.

Such comments are matched every time, and do not count towards the limit of 2 MiB. Counting them is a fix that we have not tried. It has no test.
