# A copy stayed with an upstream that trickled or lacked the data

**Found by** an independent test of mirrors.

**How it showed.** After 75 s no shard was copied, and the healthy upstream had been asked for no page.

**Cause.** All pages went to one upstream, which was chosen by its news alone. News is small, and is current long before a mirror has shards.

**Fix.** `Errands` asks the upstream that last answered first. A refusal goes to the next at once. A request that is 1 s late is also sent to another, and the first whole answer wins the later ones too.
A least rate in bytes lost on paper, since it cannot tell a slow upstream from the mirror's own slow link. Sending every late page twice lost too: it would double the load on a busy cluster.

**Cost.** While all upstreams are slow alike, one page in 15 s is asked for twice.

**Test.** `HttpUpstreamTest.aCopyLeavesAnUpstreamThatTricklesOrLacksTheData`.
