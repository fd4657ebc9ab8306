# python-look-ups-after-fork-swap-answers

**Found by** an independent test of readers. Workers of a pool got each other's answers.

**Cause.** They inherited one idle connection.

**Fix.** Each process id has its own pool. Answers are still not checked against the id that was asked for.

**Test.** `python/tests/test_guesses.py`.
