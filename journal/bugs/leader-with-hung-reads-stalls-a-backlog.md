# Hung reads on the leader stalled a backlog

**Found by** an independent test of the core, which made reads of the leader's disk hang while its writes worked.

**How it showed.** Forty exposures were acknowledged, two were published, and then nothing. The leader logged nothing, and every node was `reachable`. It takes a backlog that has outgrown the cache of files.

**Cause.** A peer was asked for a file only once the local read had failed, and that read had no limit. The first version of [the rule for giving way](../judged-by-work.md) missed it too, since it counted tries that end.

**Fix.** A read of an exposure file is given up after 10 s, and the file comes from a peer. While that read still hangs, the node sends all its reads to peers at once, tells them that it cannot give files,
and is failing at its duty to read. The file is not suspect, and if the read does end its bytes are cached, so a lone node on a very slow disk still gets on.

The test proposed a hand-over whenever an exposure has stood undecided for long, whatever the reason. That lost: a decision that is long on every node, as in a dense field on two cores, would be thrown away by each leader in turn.

**Cost.** The first exposure waits 10 s.

**Test.** `GivingWayTest.aLeaderWhoseReadsOfRowsHangGetsThemFromAPeerAndHandsOver`.
