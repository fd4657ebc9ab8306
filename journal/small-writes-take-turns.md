# Small writes take turns

## The problem

At 100,000 alerts a second with histories of 1,000, 5,000 filtered subscribers waited 9 to 13 s, though the nodes used only 13 of their 24 cores. One run with 2,500 had waited 6.8 s, for no cause that we could see.

Playing several loads in a row on one cluster separated two causes. With 2,500 filters the first play waited up to 2.6 s and took 9 s to catch up, and a later one waited 0.32 s. So that was the cold start.
With 5,000, a warm cluster still waited 9 s, and the readers used 7.0 of their 8 cores.

The readers are twelve Python processes, with a thread for each subscription. For 211,000 blocks of alerts they spent 26 core-seconds in Python and 71 in the kernel, and switched threads 2.8 million times.
The nodes woke about half of the threads within the same few milliseconds, five times a second. Threads that wait for the interpreter's lock wake each 5 ms to ask again, so a burst costs more than its size.
We had called this the load's own limit. But a broker that follows thousands of filters for its users is just such a machine, and the node chooses when to wake it.

## What we tried

All on three nodes of eight cores of an otherwise idle machine, warm, with 20,000 detections five times a second and 5,000 filters. Each row is one play of 12 s.

| small writes | median wait, s | 99th percentile | filters' readers: kernel core-s | thousands of switches |
| --- | --- | --- | --- | --- |
| at once | 8.2 | 12.1 | 71 | 2,841 |
| at once, with progress marks 2 s apart | 6.9 | 8.9 | 66 | 2,543 |
| each stream at its own phase of 200 ms | 3.0 | 5.8 | 50 | 2,099 |
| of 300 ms | 0.62 | 1.7 | 28 | 886 |
| of 400 ms | 0.68 | 1.9 | 32 | 980 |
| in a queue, 1,500 a second for each node, and at most 350 ms | 0.66 | 1.95 | 34 | 1,710 |
| 2,000, and at most 500 ms | 0.71 | 1.6 | 25 | 1,132 |
| 2,500, and at most 350 ms | 0.57 | 1.2 | 24 | 1,080 |
| 3,500 | 0.49 | 1.6 | 25 | 1,141 |
| 3,500, at most 500 ms, and turns for streams' ends (15 s) | 0.50 | 0.76 | 27 | 910 |

- **Fewer marks were our first guess,** and gave little. The wake-ups for alerts matter.
- **Fixed phases** delay every stream, also on a node with nothing else to do, unless their period follows some measure of load. A queue delays nobody until it forms. The phases were a patch of 20 lines for this measurement.
  44020d12 has it, carried over to later code, and 90416165, "Go back from fixed phases to turns", removes it.
- **A queue at its longest wait no longer smooths.** It only shifts the burst, as the row of 1,500 shows. So the rate must carry a node's usual crowd within that wait.
- **The queues' 99th percentiles were the last two exposures.** All 5,000 streams ended there at once, ahead of the last alerts. Ends now have a slower queue of their own.
  The last row is the better of two plays. The other waited 1.8 s and 3.2 s, in a run during which the host took a tenth of the processor time.

## What it costs

A block that waits is copied, or it would keep a slab of 1 MiB alive: 5% of the samples in Java. With 2,500 filters the median wait was 0.27 s before and 0.28 s after.

With one exposure of 100,000 a second nothing can be gathered, and only the smoothing helps. With 5,000 filters the median was 0.83 s without turns, 0.85 at 2,500 a second, 0.73 at 3,500 and 0.66 at 5,000.
At twenty exposures a second the median fell from 21 s to 0.35.

## Why the rate is 2,500, with a sprint

c8d4e88b had 3,500 a second. It had been tuned on a warm cluster, and cold runs gave 99th percentiles of 0.93, 6.0 and 11 s. Once the whole stream lags by a second, its readers need more of the cores to catch up, and the filters' readers tip.

We suspected that blocks skipped the queue when memory was short. Counters showed mostly a tenth or so, and in a few seconds a third. Holding streams of up to 4 MiB did not help either. The rate did. After all nodes were stopped for one second:

| small writes a second | median wait, s | 99th percentile |
| --- | --- | --- |
| 3,500 | 10.2 | 13.2 |
| 2,500 | 2.8 | 5.1 |
| 2,500, holding streams of up to 4 MiB | 5.1 | 6.2 |

So 34488b24 has 2,500, which costs a warm cluster 0.1 s at the median. It also allows twice that rate for a quarter of a second, for one large exposure a second.
That gave 0.76 s there, between the 0.85 of a plain 2,500 and the 0.66 of a plain 5,000.

**The rate is a constant, chosen for these readers.** A node cannot see how busy its readers' machine is. Readers on separate machines would be better off by about 0.3 s with no turns, and slower ones on one machine would still tip.

## Marks and ends stand back

At one exposure of 100,000 a second, the streams that got nothing knew so first. Their marks, and at the last exposure their ends, woke the readers just ahead of the alerts.
Each row is one play of 7 s on the same idle cluster, with 5,000 filters.

| | median wait, s | 99th percentile |
| --- | --- | --- |
| as before, three plays | 0.91, 0.82, 0.82 | 1.42, 1.20, 1.31 |
| no turn until a stream's exposure is complete | 0.93 | 1.48 |
| a sprint of 0.6 s | 0.86 | 1.47 |
| **marks and ends 0.6 s later while alerts queue,** chosen | 0.59 | 0.74 |
| and no turn until the exposure is complete | 0.58 | 0.74 |
| and the longer sprint | 0.60 | 0.72 |
| and that sprint at 10,000 a second | 0.76 | 0.84 |
| and at 100,000, for a second | 0.96 | 1.53 |

The readers' cores fell from 4.1 to 2.1. We had guessed that the rate itself kept this load from 0.5 s, but faster turns are worse: the readers set the limit. It was not timed at five or twenty exposures a second, where it adds no write.

## What it replaced

Marks had two gaps, which grew with the node's count of streams. Now a mark always follows alerts, and loses its padding if another joins it in the queue. A lone mark takes a turn, so a node with a few hundred streams no longer delays any.
