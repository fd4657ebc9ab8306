# Ratis cut a segment that had been set aside

**Found by** a review of the design, and then shown by an independent test with a reading that ended early.

**How it showed.** One short read at a start halved a sound segment, and its link in `aside-1` with it. A lone voter lost 10 of 20 exposures.

**Cause.** Closed segments were given to Ratis as hard links, in the belief that it never changes them. It truncates one that
reads short, and so does a follower whose entries are overruled.

**Fix.** Every segment is written anew, so Ratis shares no file with what is set aside.

**Cost.** Each start of the log copies it. The log is small, since rows are in files. A segment is still linked if its copy would leave
the disk under 32 MiB, because a voter that is kept out could never trim its log to make room.

**Test.** `StoredLogTest.whatRatisCutsFromItsSegmentIsStillInTheLogThatWasSetAside`.
