# What an entry costs, and hot histories in the stream server

## The problem

A stare with histories of 1,000 cost about 85 core-ns for each entry that it delivered. The aim was 25, and a plain socket needs 8. We expected to find needless passes over the entries' bytes.

## The account

We sampled processor time, with the kernel's, on three nodes that sent 7,000 detections five times a second to eight parts. That is a third of the full load, on a busy machine, so the costs for each exposure weigh more than at full size.
Cells are core-ns an entry, in one warm run each.

| stage | before | after |
| --- | --- | --- |
| **the copy from a hot history into a chunk** | 5.0 | 6.0 |
| **the kernel's sockets** | 9.6 | 10.7 |
| the rest of making whole alerts | 5.6 | 1.9 |
| listing | 1.8 | 0.4 |
| tasks for shards and sheets | 6.8 | 4.9 |
| heads | 3.0 | 3.5 |
| cursors, blocks and the sockets' threads | 8.9 | 9.5 |
| calls between nodes | 5.3 | 4.6 |
| saving and matching | 13.8 | 13.7 |
| flushes, merges, scrubbing and the table of objects | 8.6 | 8.7 |
| the control thread | 5.2 | 4.9 |
| compiling; collecting | 7.9; 4.1 | 6.2; 4.2 |
| **all** | **85** | **79** |

Only the first two rows touch a hot entry's bytes. No checksum does, and on three nodes only heads cross a link. So the guess was wrong: four fifths of the cost is for each alert, shard or exposure,
and **25 is out of reach**, since the sockets, saving and upkeep alone take more.

With coverage and histories over half a year, heads took a ninth of the time, and last limits a tenth of that. [Wild fluxes](owners-state.md#wild-fluxes-and-stars-that-rise-in-a-stare) were the dearer part.

## Hot histories leave the store

Alerts go out by object, and shards are dealt by tile, so a chunk of thirty long alerts made thirty orders. Each had a task, a snapshot of its shard, and a search for one new detection.
But the stream server had already seen that detection, in the object's last head.

So it now keeps the hot histories itself, and adds to them from heads. A detection waits until a later head's count shows that none is missing, which makes the order of heads, twins and gaps all one case:
if the counts differ, a replica builds the alert, and the history takes the rest from that. A node with filters follows every sheet, since a filter takes an object only now and then. That cost 2% of its time.

| change | gain |
| --- | --- |
| no order for a hot history | 5.6 ns, in the third and fifth rows |
| no lengths in the listings of a field that was lately found deep (`DeepFields`) | 1.4 ns |
| a hot history crosses no link to a node that lacks its shard | not timed |
| streams that are behind on such a field get heads by the sheet, not by the chunk | not timed |

The price: a history with a gap is read whole, where the store read only its tail. And with many nodes, each keeps what its own subscribers take, so a lone whole stream has one node's memory for them.
e03d3218, "Keep hot histories in the stream server, and grow them from heads", removed the first design.

## Not built

| idea | why not |
| --- | --- |
| Sending from the pages, with no copy | Each page of 4 KiB would need its own count of holders and its own range in every block. We estimate a third of the copy's cost for each taker, where all takers now share one copy |
| Huge pages for slabs | The same copy in C ran at 10.6 GB/s against 8.1, which is 2% of the whole. Slabs could no longer be given back one by one |

## Other cases, scaled down

Single runs on a machine so busy that only their answers and processor times count. All but the first three rows had some exposures checked by the verifier, which found nothing wrong.

| case | seen |
| --- | --- |
| 10,000 detections a second with histories of 1,000, and `memory-mib=512`, which holds a tenth of them | 3.0 and 2.5 cores, against 4.3 and 3.4 for 3.1.0. Both had 595 to 631 MiB, with a profiler inside |
| the 17 million detections before that, 20 s after their load | The three nodes' shards had 1,931 MiB against 2,657, and they had written 10,067 against 10,183. Merges may not have ended. States and hot histories store nothing |
| light alerts of 4,000 stars, four times a second, in three turns | 106, 79 and 69 core-µs a detection at a history of 3,000, and 94, 91 and 77 at 60 to 120. That is all the nodes' time, and most of it is for each exposure |
| one object of 100,000 entries, and 200 filters | Narrow filters waited 0.17 s at worst |
| an owner dies, at 25,000 detections a second with histories of 300 | 1.6 s at worst |
| a fiftieth of a crowded field of year ten, cold, before these changes | 95 MB read for 83 MB of alerts |
| a quarter of a crowded exposure, through a mirror 150 ms away, without HTTPS | 0.63 s, and 0.99 at worst of twelve |
