# python-cone-takes-its-own-pages-for-stale

**Found by** an independent test of the clients. A stream gave an alert between two pages of `client.cone`. The second page was fetched seven times in over 3 s, with a warning that a sound node was behind.

**Cause.** A look-up must hold every alert that the client's streams have given. A later page is rightly as of the first page's exposure, and was judged in the same way.

**Fix.** A page whose `next` names its exposure is taken from any server that gives it. That covers `client.coverage` too.

**Test.** `test_lookups.py`: `test_a_later_page_is_not_stale_for_lacking_what_a_stream_has_given_since`.
