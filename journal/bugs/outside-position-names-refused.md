# outside-position-names-refused

**Found by** a trial with files as other programs write them. A broker's table with `meanra` and `meandec` was refused as a watchlist, with no way to name its columns.

**Cause.** Only a fixed list of names was known.

**Fix.** UCDs and brokers' names count after that list, so no table that was read changes. `watchlistColumns` names any others. It is part of [stated units](../stated-units.md).

**Tests.** `WatchlistReaderTest`.
