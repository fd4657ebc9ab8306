# Catching up a site

**The problem.** A voter fetched each file that it had missed with one search and one request, one file after another. At 150 ms that is 2.7 exposures a second at best, so under 20 a second it never caught up.
When two sites had each been away and the third was then lost, alerts stopped for 54 s. The rig is that of [three sites](three-sites.md).

| option | verdict |
| --- | --- |
| A new request for a range of files | Release 3 cannot answer it, a voter lacks scattered files as well as ranges, and it would still need several in flight |
| A fixed number of requests in flight | The transport interleaves large messages. On [a narrow link](narrow-links.md) a file that alerts wait for would share it with all the others |
| One search names a source for 2 s, and the bytes in flight follow what has lately arrived | Chosen. It is one file at a time on a narrow link, and fills a long one |

Files that replicas or the resolver wait for go first, and on another connection. What is fetched ahead is bounded by three quarters of the cache of files, which is 22 MB in these runs and 60 by default.

| three nodes, 150 ms, 5% jitter, 0.01% loss | before | after |
| --- | --- | --- |
| 120 exposures of 40,000 rows, once TCP has its window | 2.7 a second | 32 a second, or 39 MB/s. Plain TCP fetched 30 MB at 42 to 51 MB/s on a used connection |
| the same, from the first file to the last | | 20 MB/s. Twice nothing came for 2 s, which we take for the slow start of the two connections |
| 800 exposures of 5,000 rows, while 20 more come each second | | 21 to 30 s in all, on a machine that was short of cores and disk |
| b is away for 22 s, then c for 12 s, and then a is lost. Ten small exposures a second | alerts stop for 54 s, at two a second | 4.7 s, as when nobody was away |

Nothing arrives in the first 4 to 5 s, while connections are made again and the log catches up. An absence of two minutes at full load was not timed.

**What went wrong.**

- All lost decisions were now found missing at once, and one voter tried to work out a later one first, which waits for tiles that need the earlier. The first tries now go oldest first.
- A slow disk wrote files that the delete watermark had passed while they waited for it.
- In the third row all nodes shared one disk. Catching up slowed the leader, which then lacked files of uploads that it had itself taken, and handed over. By our reading it had passed itself over as a lagging voter, and served files had pushed new ones out of its cache.
  Both are changed. In a shorter run at the same load, with twice the memory, the lead stayed, and a site caught up on 735 exposures in 15 s.
- In the same run, with a site lost, one node's shards stood still for over 20 s, and the subscriber, which was past the machine's capacity already, did not catch up. We suspect the rule that [a slow disk which a majority needs](five-voters-one-slow.md) does not flush while uploads come. It did not recur in the shorter run, and its cause is not established.
