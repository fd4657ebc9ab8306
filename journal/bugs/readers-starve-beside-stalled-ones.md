# readers-starve-beside-stalled-ones

**Found by** an independent load test, once, at `memory-mib=512`. It then repeated in four of four runs, one of them at the default memory.

**How it showed.** One node on three cores had exposures of 20,000 detections, two live readers, and seven that read at 10 to 300 kB/s. Beside them was a flood that never read.

| flood | before: a live reader's worst wait, and slow readers cut | after |
| --- | --- | --- |
| 512 MiB, 500 Arrow streams from 500 addresses, which return when cut | over 100 s; 7 | 2.4 s; 0 |
| 4,096 MiB, 1,000 of those | 4.5 s; 7 | 2.6 s; 0 |
| 512 MiB, 500 JSON streams from one address, which return | 20.8 s; 7 | 3.5 s; 0 |
| 512 MiB, 500 Avro streams from the readers' address, with large socket buffers | 9.2 s; 7 | 15.6 s; 0 |

**Cause.** The node judged a reader by whether a whole write completed in 3 s. The kernel asks for more only when a good part of its megabytes has gone, so a reader at 300 kB/s looked like one that had stopped.
And evicting freed one memoryful in 3 to 4 s, which at 512 MiB is 30 Arrow blocks. A live reader stood in line behind all others who had queued nothing yet.

**Fix.** A reader holds nothing that others wait for. Once three quarters of the budget are queued, each block moves to the temporary file as soon as it is made, its stream's turn ends, and `Overflow` gives the connection one piece of 16 to 128 KiB at a time.
Among a client's streams, live ones get the next turn first. Eviction remains only while a block is in memory because the temporary folder had no room for it.

**Argued through, and not built.**

- Asking the kernel when data last moved. A reader that spends ten seconds on each block still looks stopped, and the line moves no faster.
- Serving first those who have read before. A new live reader has no record, and socket buffers give a flood one.
- Dropping a stalled stream's block, and building it again. It needs no disk, but the cursor, the marks and the parts of a long alert would all have to go back.

**Cost.** Up to about 1 MiB of the temporary folder for each stream, and two more copies of each block while the memory is that full. Stalled readers now stay, so they keep their slots, and the live cache can stay at a quarter of its size.
With under 1 GiB free in the temporary folder, the node behaves as before.

**Tests.** `CrowdedStreamsTest.nobodyIsCutForTheMemoryThatSlowAndStalledReadersWouldHold` and `norNeedOneFromTheirOwnAddress`. The two older tests of eviction keep their assertions, and now run with a full temporary folder.

Release 4 replaced the turns for blocks, and the overflow, with [dropping blocks](../unsent-blocks-are-a-cache.md).
