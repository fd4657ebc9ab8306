# old-watcher-mixes-an-own-flux-within-an-exposure

**Open. Found by** an independent test of [the fix for whole uploads](own-flux-flips-in-a-rolling-upgrade.md). With all nodes upgraded, a watcher of 5.0.0 sent one chip and a worker sent another over HTTP. Their `tFlux[uJy]` = 7 was saved as 7 and 7000.

**Cause.** A watcher converts its files itself, and that of 5.0.0 leaves a survey's own columns as they are. Its request no longer shows their units.

**Untried,** for want of time. Let a watcher of 5.1 read as 5.0 does until every node is upgraded, and upgrade the watchers first. Or have nodes refuse a watcher's chips of 5.0.0 beside other senders' while the survey has columns of its own.

**Test.** None yet.
