# listen-gives-no-position-before-its-first-alert

**Found by** an independent test of clients. A live `listen` with a rare filter was stopped, printed nothing, and its next run skipped a match.

**Cause.** It knew only the last alert as a position.

**Fix.** Before any alert it prints the stream's own position, with `--from`.

**Test.** `python/tests/test_resuming.py`.
