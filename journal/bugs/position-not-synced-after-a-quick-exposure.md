# position-not-synced-after-a-quick-exposure

**Found by** reading the Python package against its promise.

**Cause.** The file was synced at most once a second, so a quick exposure waited for the next heartbeat.

**Fix.** It is synced at each mark that finds the position moved.

**Test.** `python/tests/test_guesses.py`.

**Cost.** One sync for each exposure in a replay with a position file. `autocommit=False` avoids it.
