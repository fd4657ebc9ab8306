# Hung reads on the leader failed old streams on every node

**Found by** an independent test of the core, which made each read of the leader's disk take a minute.

**How it showed.** Every stream or alert of an old exposure was a 503 on the two sound nodes, though both had the whole register. Uploads and live alerts went on, so the leader stayed.

**Cause.** Old rows of the register are asked of the leader, with a limit of 4 s. It read its own disk first, and asked another node only after that had failed, which took 30 s.

**Fix.** Its own disk has a head start of a second, and then the others are asked as well. For the next 10 s they are asked first, so that waiting reads do not pile up on that disk.
A hand-over would have worked too, but any node can answer such a read, and the lead is not what is wrong.

**Cost.** A read that takes over a second is done twice.

**Test.** `RegisterTest.aLeaderWhoseReadsHangGivesOldExposuresFromAnothersDisk`.
