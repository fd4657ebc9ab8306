# python-batches-abort-at-exit

**Found by** the seeded test of positions. A program that had read all its batches ended with `Fatal Python error` and SIGABRT.

**Cause.** Closing a stream did not wait for its reading threads, and one was still inside pyarrow when the interpreter ended.

**Fix.** Closing waits for them, and streams that are still open are closed at exit.

**Test.** `python/tests/test_far_links.py`.
