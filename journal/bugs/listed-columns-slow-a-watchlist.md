# listed-columns-slow-a-watchlist

**Found by** an independent test of public watchlists, on busy cores. One of 16 MiB with nothing but comments such as `#1 ra[deg]` took about 15 s to read, and one of `#a=Jy` 9 s.

**Cause.** Such comments were matched every time, and did not count towards the limit of 2 MiB.

**Fix.** They count. Counting every comment would refuse a sound file with many rows that are commented out.

**Test.** `UnitLinesTest.commentsThatListColumnsCountTowardsTheLimit`.
