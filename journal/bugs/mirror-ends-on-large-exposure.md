# An exposure that was too large for a mirror's memory ended its process

**Found by** a search for the same mistake, after nodes had been taught to wait.

**How it showed.** The mirror stopped with status 78, and so served none of what it held.

**Cause.** Its intake took the lack of memory for a mistake in its options.

**Fix.** It waits, serves what it holds, and says in `/readyz` and its log how much memory it needs. It pulls the exposure again every 30 s, since the cluster may give an undecided one up.

**Cost.** Those bytes. A script that watched for status 78 must watch `/readyz`.

**Test.** `MirrorBehindEndToEndTest.itWaitsForMoreMemoryAndSaysSo`.
