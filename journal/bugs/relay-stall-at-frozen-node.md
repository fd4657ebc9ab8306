# relay-stall-at-frozen-node

**Found by** an independent test of relays. A frozen first node stalled mirrors for 18 to 34 s, against a promise of about 15.

**Cause.** The node was never marked as down, so each of a mirror's tries took another idle connection to it.

**Fix.** The probes of [relay-stays-with-cut-off-node](relay-stays-with-cut-off-node.md). Three freezes then gave stalls of 4.1 to 4.8 s.

**Test.** `RelayEndToEndTest.aMirrorSoonGetsPastANodeThatIsFrozenOrKilled`, which measured 17 s without the fix.
