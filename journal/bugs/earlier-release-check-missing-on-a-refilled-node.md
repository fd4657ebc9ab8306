# earlier-release-check-missing-on-a-refilled-node

**Found by** an independent test of [the fix](old-recipe-resent-with-other-bytes.md). After a restore of release 1's backup, two nodes refused the next exposure, and the third, whose disk had been replaced, saved it with other alert bytes.

**Cause.** The restore's note was a file on each restored node, and nothing copied it. The first account had named that gap and left it.

**Fix.** A node without the note asks the others before its first upload, and keeps what it gets. It asks again until most nodes have answered.

**Rejected.** The founding entry would be the natural place, but a snapshot by 3.0.0 would drop the field. The register alone cannot tell a restored cluster from an upgraded one.

**Cost.** A node's first upload waits for one round trip, or a second if a node is silent. The note was missed if all nodes that had it were silent just then, until [a further fix](restore-note-check-fails-open.md).

**Test.** `RecipeRestoreEndToEndTest.aNodeThatHasLostItsShardsSinceTheRestoreRefusesItToo`.
