# One large exposure to one reader

## The problem

The new streams had been tuned on steady loads with many readers. Timed beside 3.1.0 on an idle machine of 32 cores, the plainest case had become slower: a crowded exposure reached one reader in 0.93 s, against 0.71.
The first alert came as soon as before, but the stream then flowed at 1.1 GB/s and not 1.6, with most cores idle.

## What it was

The cells are median ms from the acknowledgment, for six exposures of 873 MB that were not announced, on that machine.

| each change, on top of those above | first byte | 99% | the socket's thread, core-ms |
| --- | --- | --- | --- |
| 3.1.0 | 230 | 817 | 304 |
| d5462b74 | 239 | 1,086 | 414 |
| the stock finds a row in an array, and gathers keys in runs | 248 | 1,050 | 430 |
| the compiler's usual limits on inlining | 248 | 984 | 395 |

**Our first guess was the third row.** A profile showed the cursor spending three quarters of its time in the stock, but mending that gained 3%.

A profile of processor time hardly shows a lock. The outbox held its own during each `writev`, and the cursor takes it several times for each block. So the two threads took turns, and each waited to be woken.
A second lock now keeps blocks from being dropped during a write, and the first is free. On a busy machine with faster cores, the socket's thread then ran for 328 ms of a flow of 388.

The limits on inlining were meant to shorten [a cold start](cold-stare.md). Beside `FreqInlineSize=100`, they spared the compiler under a tenth in `AlertBench`, so only that one is left.

The primer of states also took a crowded field that came back for a stare that nobody takes, and listed and walked it on every node in mid-delivery. A node that builds live alerts no longer primes. We did not time that alone.

With all of these, at e19ba800 on the idle machine, four announced exposures waited 0.69, 0.73, 0.73 and 0.67 s. That equals 3.1.0, and is 2.3 times one socket, where the aim was 1.5.

## An old, cold field is still slower

`bench year-ten --cold` waited 0.44 s with 3.1.0, 0.58 at d5462b74, and 0.52 at e19ba800. Its histories are long, so their heads come first. A profile shows all three sheets' heads being made together, before the first history is sent,
where 3.1.0 sent each chunk as it was walked. We take that for the cause. Walking a field that is not in a stare, on a node without filters, should mend it, and was not built.

## What did nothing

Four exposures each, in turn on one cluster. The flow was 325 to 414 ms with none of these.

| try | median flow, ms |
| --- | --- |
| writes of 256 KiB, not 1 MiB | 396 |
| four times as much queued for the socket | 372 |
| that, and writes of 4 MiB | 366 |
| 24 MB ordered ahead, not 64 | 343 |
| ordering while the socket has no room | 373 |

We also walked each tile in an array that its thread reuses, and copied the alerts out on that thread. That spares 850 MB of garbage, but building and sending together took only 1% and 3% less time in two pairs of runs, and no wait fell.

## With filters

This is the timeline of 100,000 detections with a mean history of 144, to eight parts and 2,400 filters, from samples on 32 busy cores. Without the filters the wait was 0.26 s, and with them 0.58.

| ms after the upload began | stage | cores in use |
| --- | --- | --- |
| 0 to 55 | saving | 4 to 5 |
| 40 to 150 | matching, the decision and slices | 6 to 9 |
| 125 to 190 | listing | 6 to 8 |
| 150 to 320 | heads | 8 to 11 |
| 220 to 400 | sifting and dealing | 8 to 11 |
| 250 to 580 | cursors and sockets, in [turns](small-writes-take-turns.md) | 11, falling to 2 |

The stages overlap, and there is no idle gap to remove. One serial step lay before all sheets: merging the shards' lists took 25 ms on each node, and now takes 15.
