# Sites and copies against their aims

**The problem.** Several aims for losing a site and for copies had never been run, so a cliff could hide in any of them. We ran them to find cliffs and wrong answers.

The rig is that of [three sites](three-sites.md), where R is 150 ms, here with 5% jitter and 0.01% loss. Unless a row says quiet, it is one run on cores that other work shared, at the machine's load given, and so only a bound.
Peak load is twenty exposures of 5,000 rows a second. The busy runs had a fifth of those rows unless they say otherwise.

| case | aim | floor | seen | cause of a miss |
| --- | --- | --- | --- | --- |
| acknowledgment; then alerts | 2 R more; 2 R more | 0.31; 0.15 s | At load 140 to 200. 40,000 rows: 0.42; 0.43. 500 rows at 10 a second: 0.45; 0.26. At 20: 0.67; 0.77 | The last misses. We blame the cores, since [an earlier run](three-sites.md#each-change-by-itself) had 0.35; 0.20 at peak |
| bytes across for a detection | 80 | 64 | 64, and 80 to 86 with 500 rows an exposure | Each exposure's own entries and calls |
| a site without the lead is lost | 3 s | 0.5 | 1.8 to 2.6 s in three runs, and 7.3 and 11.6 in two | In those two the worst exposure was due before the loss, on nodes that had just started |
| the leader's site is lost, at peak | 3 s | 2.2 | [Quiet](losing-the-leaders-site.md#on-a-quiet-machine), without jitter or loss: 3.4 s on three nodes, and 3.7 on six. With them, at load 140 to 210 and under half of peak: 8.7 and 9.0, of which uploads took 3.5 and 4.6 | **Missed.** The backlog's own work, and the moved subscriber's new connection. Both busy runs also came just after another site's return |
| the same, 4 s after a site is back from two minutes away | 10 s | 2.2 | 8.5 s at load 90, and no alert for 6.0. Before [a fix](bugs/returned-node-holds-subscribers.md), at a higher load: 21.8, and none for 12.9 | Not run at peak, or with two sites that had been away |
| a returned site catches up | half of plain TCP | | 203 MB in 19 s, at load 200. Plain TCP made 16 to 20 MB/s then, and has made 42 to 51 | **Not shown:** that is over half of the first, and a quarter of the second. Nothing comes for 2 s, and the rate is low for 7 more |
| the lead moves back | | | 2.4 s on three nodes, and no alert for 1.0. At load 200, 6.1 s | The 5.3 s once seen on six nodes is not traced |
| a restore, a refill, a backup | 60% of a plain copy | 757 MiB/s | 54%, 44% and 37% of that while copying, at load 60. The subscriber's median wait grew 1.5 and 2.0 times in the last two | **Missed.** At 0.6 GiB a new process [mostly compiles](copying-runs.md#with-a-live-subscriber-and-with-4096-shards) |
| a move, a mirror's first copy | the same | the same | 19% and 14%. The wait grew 3.6 and 2.3 times | **Missed.** The same, and the rehearsal runs meanwhile. A move goes in rounds |
| copies with 4,096 shards | the same | 571 MiB/s | 1 to 4% at load 150. After a fix, a backup, a restore and a mirror took under half as long | **Missed.** Each commit writes all manifests, and each of 36,000 small runs is opened and checked |
| from `promote` to an accepted exposure | 30 s | three starts of Java | 16 s at load 60, where it was 29 and 37 | It grows with [the register](promotion.md#from-the-command-to-the-first-exposure) |

**Two cliffs came out,** the returned node and the commits, and both are linked above. We left elections alone.
In three runs with two minutes away, every node replayed the seconds around each fault with the live stream's bytes. The other runs ended before that comparison.

**Not explained.** Six nodes on ten shared cores fell over 30 s behind once a site was lost, and caught up later while another was. Three nodes once fell 38 s behind at two fifths of peak, at a load near 200.
We take both for want of cores. No store larger than memory was copied.
