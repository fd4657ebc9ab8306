# trickle-unnoticed-when-exposures-fit-a-block

**Found by** an independent test of readers. Filtered readers stayed on a node whose link took 75 s for each exposure.

**Cause.** An exposure counted as begun only once one of its alerts had come, and the sum of waits was looked at only between blocks.

**Fix.** It has begun at the mark before its first alert, which has its digest. Java cuts the wait for a block short, and Python reads a block piece by piece.

**Test.** `ClientTest` and `python/tests/test_stream.py`.

**Cost.** A reader whose own link needs over 15 s for a block now moves too, and loses that part of the block. Each move doubles its next trial.
