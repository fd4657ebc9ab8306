# What a stream has not sent is a cache

**The problem.** Four mechanisms bounded what connections held: a pool of pages with three levels of shortage, [turns](turns-for-streams.md) at queueing a block, an overflow file, and a shelf for unfinished blocks. Eviction stood behind them for a full disk.
Each grant of a turn walked all streams, and each stalled stream took about 1 MiB of disk. None of that could carry 10,000 streams, and the limit was 1,024.

| option | verdict |
| --- | --- |
| Raise the limit and keep the four | Not built. The overflow alone would take 12 GB of the data disk |
| Copy what a full socket leaves over | One block for each of 12,000 streams is 1.5 GB, and 6 GB in Arrow |
| Drop a stream's own blocks when it finds the budget full | Those that stalled first would keep the budget for ever, and every fast reader would pay |
| Drop the blocks of whoever has kept the node waiting the longest, and build them again | Chosen |

We had [rejected the last one](bugs/readers-starve-beside-stalled-ones.md), since the cursor, the marks and a long alert's parts would all have to go back. Only the cursor has to. Marks are small and stay in the queue, a dropped block keeps its place there, and a long alert asks for its last page again.
So the bytes after a drop are the same, which an HTTP chunk that has been begun requires.

Two things had to change for it:

- **Netty cannot give a buffer back.** So `ChunkedBody.offer` calls `writev` itself, on the channel's thread. If the kernel takes only part, Netty gets a copy of the next 256 bytes, and so tells us when there is room. TLS needs a copy anyway: 256 KiB, or 8 kB once stalled readers hold many.
- **A slab counts once,** however many streams have blocks in it. Counted for each, 5,000 narrow filters would seem to hold 5 GB and drive out the whole streams.

## Unfinished blocks

A block that is dropped before it is finished might never finish. So the first version ended it early past a budget, and cut stripes, whose blocks must agree. In the floods below, three of six readers then got other bytes than they did alone. The manual promises the same bytes.
Now such a block loses its bytes and goes on counting, and is gathered again when its turn comes. Among streams that wait for the node, the one that has waited the longest is dropped last, so one always gets through.
"Drop an unfinished block instead of ending it early" (ab1e5236) removed the first version.

One node had exposures of 5,000 detections with histories of up to 60. A flood from 500 addresses, in Avro, JSON and Arrow with 97 broad filters, never read. Three readers took 2 to 6 MB/s, and one read at once. The machine was busy, and each row is one run.

| flood | design | the prompt reader's waits, s | rewinds | slow readers with the same bytes |
| --- | --- | --- | --- | --- |
| 1,000 streams at 512 MiB | end early | 1.2, 0.3, 0.1 | not counted | 1 of 3 |
| | drop | 1.2, 0.2, 0.3 | 600 | 3 of 3 |
| 12,000 at 4,096 MiB | end early | 0.8, 0.2, 0.2 | not counted | 2 of 3 |
| | drop | 1.5, 0.4, 1.3 | 16,408 | 3 of 3 |

So the same bytes cost a flood's blocks a second building. None of the four readers was cut. In the last run about 600 of the flood were not admitted, we think for the 5 s that a request may wait to have its filter read.

## The other limits on the way to 10,000

- An idle stream with a condition takes 10 kB of heap. So the limit is three streams for each MiB of `memory-mib`, and connections and requests follow it.
- 1,700 streams opened in 0.3 to 0.9 s. One after another they took 50 ms each, which was the fixed gap between shared quorum reads. That gap now grows with the crowd.
- At a full limit of 12,288, choosing who gives way takes 2 to 6 ms for each newcomer. Skipping the grouping where all claims are one client's helped only that case, and was not kept.
- The benchmark's 10,000 subscribers never all got in. Their watchlists have about 2.5 million rows, which did not fit in 256 MiB, so they evicted each other in turn. They fit in 384.
- [A slow reader's first pause](bugs/slow-reader-evicted-in-its-first-pause.md) no longer matters for memory. It still does at the limit on streams, where somebody must go.
