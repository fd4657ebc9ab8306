# A mirror denied a catalogue that the cluster had

`mirror-denies-a-new-catalog`. **Found by** an independent test of mirrors.

**How it showed.** Just after `catalog add`, a ready mirror whose news was late answered a filter on it with a 400, which no client tries elsewhere. By the same code, a new topic was a 404.

**Cause.** Before a denial, a mirror waited for the cluster's exposures, columns and timeline, but not for its declarations.

**Fix.** The quorum read also gives the number of the last declaration, which the mirror waits for within that timeline. If it has then heard of anything new, it answers again, or with a 503.

**Test.** `MirrorOrdersTest.andEveryAcknowledgedDeclaration`.
