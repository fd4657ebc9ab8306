# From built alerts to sockets, and between nodes

The aim was 4.2 GB/s at the cost of plain sockets, and 100,000 small sends a second. All figures are processor time on eight cores that other work shared. The same work varied by a fifth.

## One buffer

A chunk used to be laid out with or without the tag before each alert, in pages of 64 KiB, and was copied there from the heap. Now owners write each alert once, contiguous and always tagged, into slabs of up to 1 MiB. A stream without tags sends a range for each alert.
Slabs come in powers of two, since most replies are a few kilobytes. One that is never released, such as a hedged reply that lost, is left to the collector.

## Sockets

`SendBenchmark` times the sending threads, beside blocking writes of the same bytes. Its plain sockets keep the system's BBR, and ours get `reno` on loopback, which may be why ours can be cheaper.

| case | plain | ours |
| --- | --- | --- |
| 20 readers, writes of up to 512 KiB, core-ns a byte | 0.30 | 0.25 |
| the same, up to 2 MiB | 0.29 | 0.23 |
| 512 KiB with `TCP_NOTSENT_LOWAT` of 128 KiB | 0.29 | 0.24 |
| 2 MiB with one of 512 KiB | 0.29 | 0.23 |
| 2,000 readers, a block of 2 kB at a time, core-µs a block | 12 | 17 |

The low-water mark gained nothing, and was left out. Writes are up to 1 MiB, so that a small stream does not wait long behind large ones. Bulk was at this floor before: in `bench crowded --full 20 --scale 0.25`, release 3.1's socket threads took 0.26 core-ns a byte, and these 0.29 with writes of 512 KiB.
A small send is one system call and one hop to the socket's thread. Writing from the cursor's thread would save the hop, but a descriptor that closes meanwhile could be another client's.

## Progress

A padded mark for 5,000 subscribers and 20 exposures a second is 800 MB/s. Worse, a reader in Python pays about 100 µs for any block.

- A checkpoint waits for its first block, so a short exposure is one write with one padding, where it was two of each.
- The gap between marks grows with the node's streams, to 5 s, or 350 ms after alerts, which Java's reader holds back until the padding comes. We first tied it to how fast exposures came, which delayed the marks of an idle node for nothing. [Turns](small-writes-take-turns.md) have since replaced both gaps.
- With checkpoints, an exposure that has alerts still costs 8 kB. The contract needs that much behind the checkpoint.
- Marks are stored and not compressed, and Arrow's are shared. With 10,000 streams, building empty Arrow batches was 68 of the socket threads' 193 samples.

## Formats

Core-ns for an entry of a history, in blocks of four alerts of 1,000 entries. Each change is by itself. JSON and Arrow kept their bytes.

| format | before | after | change |
| --- | --- | --- | --- |
| JSON | 706 | 516 | Histories bypass Jackson, and the text of a time is cached. Four shortest decimals an entry remain |
| Arrow | 139 | 51 | A history fills its eight columns in one loop |
| Zstandard | 112 to 136 | 98 | One call, in place of Avro's stream, and no checksum |
| deflate | 909 | unchanged | It is zlib at its fastest level |

A socket takes 10 for the same entry, so JSON and deflate stay 50 and 90 times as dear, and only sharing helps. Blocks are shared by their alerts' ids, which covers equal filters too, and lines of JSON singly.
Thirty filters rendered each line 2.3 times while a line could be rendered by two threads at once, and 1.6 times while the cache counted a shared slab for each block.

A queue of blocks that wait to be rendered would need its own bound. So only a few wait, and past those a stream renders on its own executor, among the threads for costly work.

## Between nodes

As an array in a reply, alerts are copied four more times than TLS needs. As enclosures they go from slabs to frames, and from frames to slabs, on the connections' threads. `TransportBenchmark` counts both ends:

| | core-ns a byte |
| --- | --- |
| arrays | 1.65 |
| enclosures | 0.97 |
| floor: AES-GCM twice, at the 0.31 of `openssl speed`, and a socket's sender | 0.87, and its receiver |

So an entry that crosses costs 40 core-ns, four times its delivery. Only not crossing, or not encrypting, would be much cheaper.

## Saying that a node is late

A stream's lag alone blames the node for slow readers. Leaving out every reader whose socket was ever full would leave out all whole streams. So the time for which a socket was full is subtracted, and that credit never exceeds the lag, or hours of it would hide an overload.
Of rendered streams only the median counts, since one stranger who asks for everything as JSON is late on any node. If such a stream is the only rendered one, it does raise the figure.

## Beside floods

`bench-floods` ran with the node and its clients on the same busy cores, so these ratios are rough. Beside 300 live JSON streams, a plain reader took 2.7 and 3.0 times its usual time in two runs, against 8.1 in one of release 3.1.
But publishing took 1.8 and 2.1 times as long, against 1.4, which misses the target of 1.5. Both builds missed it beside replays. We have not found why it rose.
