# watchlists-evict-each-other

**Not repeated. Found by** an independent reading of [a benchmark's record](../unsent-blocks-are-a-cache.md), in which watchlists of 2.5 million rows did not fit their share and "evicted each other in turn".

**What was tried.** 1,500 seeded crowds whose claims do not all fit, from up to five addresses with and without proxies, in which each comes back whenever it is cut or refused.
Every crowd settled within twelve rounds: nobody was evicted any more, and those left over were refused. The margins in `FairShare` see to that. The benchmark was not run again.

Then on a real node of 512 MiB: 80 clients, each at its own address, posted lists of 10 to 90,000 rows, 726,000 in all, and came back a second after any cut or refusal. In 50 s there was one eviction, within the first 6 s.
77 lists with 489,000 rows stayed, and the other three were refused with the limit's name. 4.0.0 and the present code did the same.

So lists that do not fit never all get in, which is the stated limit, and while they arrive, small ones displace large ones. Clients that *stall* did evict each other in turn without end, which [a truce](slow-reader-evicted-in-its-first-pause.md#the-first-pause) now slows to once a minute.

**Not changed.** Refusing every newcomer would end all evictions, but one client could then fill the share and keep everybody else out.

**Test.** `LimiterTest.clientsThatKeepComingBackSoonStopEvictingEachOther`, which needed no change to pass.
