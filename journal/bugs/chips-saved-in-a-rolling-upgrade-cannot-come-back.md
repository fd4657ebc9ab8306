# chips-saved-in-a-rolling-upgrade-cannot-come-back

**Found by** an independent test of [resends](../resend-by-receipt.md). One chip went to a node of 5.0.0 and one to an upgraded node. Their `templateFlux[uJy]` was saved as 2.5 and 2500, and no resend matched. No release had this bug.

**Cause.** Each node reads its own request, and the new readings did not wait for the feature level.

**Fix.** Until the map has `CORRECTIONS`, every node reads chips as 5.0 does. A request tells the leader which way it was read, beside its units, so chips that wait while the level rises are sent again.

**Cost.** Chips keep the misreadings of 5.0 until the last node is upgraded. Watchers convert for themselves, so those that share an exposure should be upgraded together. Each resends as its own log says.

**Test.** `ChipReadingsTest`. [Whole uploads](own-flux-flips-in-a-rolling-upgrade.md) were mended later. The rise of the level in mid-exposure has no test of its own.
