# watchlists-evict-each-other

**Not repeated. Found by** an independent reading of [a benchmark's record](../unsent-blocks-are-a-cache.md), in which watchlists of 2.5 million rows did not fit their share and "evicted each other in turn".

**What was tried.** 1,500 seeded crowds whose claims do not all fit, from up to five addresses with and without proxies, in which each comes back whenever it is cut or refused.
Every crowd settled within twelve rounds: nobody was evicted any more, and those left over were refused. The margins in `FairShare` see to that. The benchmark was not run again.

So lists that do not fit never all get in, which is the stated limit, and while they arrive, small ones displace large ones. Readers that stall are evicted in any round, and were left out of this trial.

**Not changed.** Refusing every newcomer would end all evictions, but one client could then fill the share and keep everybody else out.

**Test.** `LimiterTest.clientsThatKeepComingBackSoonStopEvictingEachOther`, which needed no change to pass.
