# python-look-ups-after-fork-swap-answers

**Found by** an independent test of readers. Workers of a pool got each other's answers.

**Cause.** They inherited one idle connection.

**Fix.** Each process id has its own pool and its own watch of nodes. An inherited stream had the same fault, and now connects again from its position. It is not closed in the child, since a shutdown would reach the parent's socket.

**Test.** `python/tests/test_guesses.py`.
