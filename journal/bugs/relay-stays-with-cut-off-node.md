# relay-stays-with-cut-off-node

**Found by** an independent test of relays. With the relay's first node cut off from its peers, a mirror lacked an exposure after 90 s, beside a healthy majority.

**Cause.** nginx turned to a backup only when a connection failed. A node that is cut off, frozen or waiting to be let in still takes connections.

**Fix.** Free nginx has no health checks, but Varnish has. It probes each node's `/readyz/streams` through nginx, twice a second, and names the first fit one: in its own fetches, and in answer to nginx, which asks before it passes on any other request.
With none fit it draws lots, since a node without a majority may still have files that a mirror lacks. The node is part of the cache's key, or a mirror's new request would queue behind a fetch that the bad node holds.

The mirror now had the exposure after 11 s, most of it spent giving up its own held requests.

**Rejected.** A 503 for the news of a cut-off node, with `proxy_next_upstream`: it would not free held slices, and would not help in front of 3.0.0. Passing everything through Varnish: it buffers an uncached page of a first copy whole, for however slow a reader.

**Cost.** A round trip on loopback for each poll, and two probes a second for each node and relay. After a change of node, slices are fetched anew. The news now needs Varnish to run, as slices always did. `relay.conf` and `relay.vcl` must be replaced together.

**Tests.** `RelayEndToEndTest.theFirstFitNodeIsUsedAndAnyIfNoneIs`. The test of a stale copy now puts the other survey in the first node's place, since a second node no longer shares its cache.
At first it did so with a `backup` server that the shipped file does not have, and so nothing tried the shipped way past a killed node. It now restarts nginx, and `aMirrorSoonGetsPastANodeThatIsFrozenOrKilled` kills one.
