# `ingest` of nested files ignored their exposure's seal

**Found by** an independent test of the clients. With `e1/` sealed and one file cut by a copy, `ingest e1/*/sources.csv` saved 17 of 20 detections, one with a wrong error. Release 4.0.0 does so too.

**Cause.** Seals were sought only beside a given path and its folder.

**Fix.** The seal of every folder above is read. It gives the hashes of the given files that no nearer seal lists, and the tables that it lists in their common folder must be there.
Treating it as a near seal lost: that demands all of its files, so a sealed night could no longer be sent one exposure at a time.

**Cost.** Files that were changed on purpose under such a seal, or whose seal is cut, are refused. A listed table that is there and is not given is left to the count of chips.

**Test.** `SealsAboveTest`. The finder's script also runs 4.0.0, so it still exits with 1, for that half alone.
