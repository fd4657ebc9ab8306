# A position file stayed empty, and the next run skipped alerts

**Found by** an independent test of the Python package.

**How it showed.** A nightly job with `autocommit=False` and a start saw no alert, and so never committed. Its file was empty, and the next run, with no start or a later one, skipped what lay between.
So did a stream that began with `after` and was left at its first alert.

**Cause.** Only a live stream saved its start, since any other was thought to be given the same start again.

**Fix.** Every new file gets the position before the first alert as the stream opens. The Java client and `listen` keep no file.

**Cost.** One sync. A program that never committed, and is then run with an earlier start, now finds that the file overrides it.

**Tests.** In `test_positions.py`, `test_a_new_file_keeps_its_start_though_nothing_is_committed` and `test_a_stream_that_is_left_at_its_first_alert_gives_it_again`.
