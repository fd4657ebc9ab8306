# A node served a lost exposure's alerts under their reused ids

**Found by** an independent [review of the design](../ways-to-wrong-bytes.md), and shown in the simulation. It was not tried on real processes.

**How it showed.** A node without tiles missed the news of exposure 2, and a replay on it streamed that exposure all the same. The other nodes then went back to older disks, and saved another exposure 2. The node ran on, and gave the old fluxes under the new exposure's ids.

**Cause.** A stream server's caches go by ids. Their only guard is that a node restarts if the log has lost an exposure of its lineage, which one long poll keeps up. But a replay from before the node's newest exposures asks the leader itself, and that page could reach past the lineage.

**Fix.** `DecidedExposures` hands out nothing past its lineage. That also covers the feed's cache of entries.

**Cost.** A replay has an exposure no sooner than the node's live streams do.

**Test.** `LostAlertsTest`, with and without the missed news.
