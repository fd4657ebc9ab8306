# Python dropped a remark on units

**Found by** an independent test of the clients. [The fix for long metadata](python-wide-table.md) caused it.

**How it showed.** An Astropy watchlist with the comment "R.A. in hours" was read in degrees, and missed its alerts. The package of 4.0.0 had it refused.

**Cause.** The package sent only the remarks that matched its own list of words, which was narrower than the cluster's rules.

**Fix.** The cluster gets every wording, and judges it. Of over 100 comments, those that differ only in their numbers and name nothing of a cone are sent once. A longer list of words lost, since it would drift from the cluster's again.

**Cost.** Thousands of comments that all differ in their words pass the header's limit, as in 4.0.0. The refusal says so.

**Test.** `test_a_remark_in_any_words_reaches_the_cluster` in `python/tests/test_tables.py`.
