# Sites and copies against their aims

**The problem.** Several aims for losing a site and for copies had never been run, so a cliff could hide in any of them. We ran them to find cliffs and wrong answers.

The rig is that of [three sites](three-sites.md), where R is 150 ms, here with 5% jitter and 0.01% loss. Unless a row says quiet, it is one run on cores that other work shared, at the machine's load given, and so only a bound.
The quiet ones are single too, and three of them ran side by side, on 9 to 14 cores each and one disk.
Peak load is twenty exposures of 5,000 rows a second. The busy runs had a fifth of those rows unless they say otherwise.

| case | aim | floor | seen | cause of a miss |
| --- | --- | --- | --- | --- |
| acknowledgment; then alerts | 2 R more; 2 R more | 2 R; 1 R, and R was 157 ms | Quiet, six nodes, at peak: 340; 183 ms, and 29; 48 with no delay. 40,000 rows: 383; 226, and 43; 116 | A large exposure's acknowledgment is 26 ms over, of which 10 are its bytes on the link |
| bytes across for a detection | 80 | 64 | Quiet, six nodes: 64 to 67 | |
| a site without the lead is lost, at peak | 3 s | 0.5 | Quiet: 1.6 s on three nodes, and 2.5 on six. Busy: 1.8 to 11.6 | |
| the leader's site is lost, at peak | 3 s | 2.2 | Quiet, six nodes: 2.9 and 3.1 s at the other sites' nodes, and 4.0 for the subscriber that moves. [Without jitter or loss](losing-the-leaders-site.md#on-a-quiet-machine): 3.4 on three nodes, and 3.7 on six | **Missed.** Uploads take 2.7 s, and the moved subscriber's new connection about 1 more |
| the same, 4 s after a site is back from two minutes away | 10 s | 2.2 | Quiet, three nodes, at peak: uploads waited 2.8 s, and no alert came for 4.6. **The moved subscriber then fell 52 s behind;** see below. Busy: none came for 6.0 s, and before [a fix](bugs/returned-node-holds-subscribers.md) for 12.9 | Not run with two sites that had been away |
| a returned site catches up | half of plain TCP | 39 to 48 MB/s | Quiet, at peak: 22 to 33 MB/s, by inference. That run was cut off, and its other events leave 13 to 20 s for 384 MB and the live files. At load 200: 11 MB/s, where plain TCP made 16 to 20 | Nothing comes for the first 2 s |
| the lead moves back | | | Quiet, six nodes, at peak: 2.2 s | The 5.3 s once seen on a busy machine did not recur, but three nodes took 6.1 at load 200 |
| a restore, a refill, a backup | 60% of a plain copy | 757 MiB/s | 54%, 44% and 37% of that while copying, at load 60. The subscriber's median wait grew 1.5 and 2.0 times in the last two | **Missed.** At 0.6 GiB a new process [mostly compiles](copying-runs.md#with-a-live-subscriber-and-with-4096-shards) |
| a move, a mirror's first copy | the same | the same | 19% and 14%. The wait grew 3.6 and 2.3 times | **Missed.** The same, and the rehearsal runs meanwhile. A move goes in rounds |
| copies with 4,096 shards | the same | 571 MiB/s | 1 to 4% at load 150. After a fix, a backup, a restore and a mirror took under half as long | **Missed.** Each commit writes all manifests, and each of 36,000 small runs is opened and checked |
| from `promote` to an accepted exposure | 30 s | three starts of Java | 16 s at load 60, where it was 29 and 37 | It grows with [the register](promotion.md#from-the-command-to-the-first-exposure) |

**Two cliffs came out,** the returned node and the commits, and both are linked above. We left elections alone.
In three busy runs with two minutes away, and the quiet one of six nodes, every node replayed the seconds around each fault with the live stream's bytes. The other runs ended before that comparison.

**The subscriber that fell 52 s behind had outgrown the link,** by our count. The cluster never had over 29 exposures unpublished, which is 1.5 s. But after two minutes each star had 26 visits, so whole alerts made about 110 MB/s.
With its own site lost, the subscriber read those over the far link. It got about half, which is more than plain TCP made there. On six nodes the loss came while histories were short, and it caught up at once. No run with short histories after two minutes has confirmed this.

**Not explained.** Six nodes on ten shared cores fell over 30 s behind once a site was lost, and caught up later while another was. Three nodes once fell 38 s behind at two fifths of peak, at a load near 200.
Neither recurred on the quiet machine at peak. No store larger than memory was copied.

## Copies on the quiet machine

One run at 4bf47f98 had 60 million detections, and a subscriber whose usual wait was 0.08 s. The rate is that between 5% and 95% of the bytes.

| copy | in all | until 5% | MiB/s | of a plain copy | the subscriber's median and worst wait |
| --- | --- | --- | --- | --- | --- |
| plain | 2.7 s | 0.2 s | 1,279 | | |
| restore | 5.6 | 3.1 | 693 | 54% | |
| backup | 5.9 | 3.0 | 630 | 49% | 0.10, 0.15 s |
| move | 8.2 | 6.2 | 591 | 46% | 0.13, 0.40 |
| refill | 10.1 | 7.4 | 579 | 45% | 0.10, 0.33 |
| a mirror's first | 15.0 | 5.5 | 177 | 14% | 0.11, 0.20 |

All miss 60%. In so short a copy the compiler used more than any other thread of the refill, and the mirror's rehearsal ran beside its copy. `promote` took 4.5 s, and the first exposure was accepted after 12.7 s.
