# A slow voter, a burst, and then a failure

## The problem

A majority commits without its slowest voter, so in a burst that voter falls behind without a bound. If another then dies, nothing can
be committed until it has caught up. We had measured 46 s after 90 exposures, and had put the limit in the manual. But the slow voter is
reachable by the contract's definition, so that was a broken promise with a note on it. With 211 exposures the wait was over 100 s.

## Options

| option | verdict |
| --- | --- |
| Publish without committing the decision | No. A later leader could decide otherwise, and an alert's bytes would change |
| Commit only when all voters have an entry | No. One slow disk would stop a healthy majority |
| Hold back the acknowledgment, and save at once | Not built. It improves the measured wait and not the stall |
| Answer 429 | Not built. The contract ties it to the backlog, and every restart of a node could cause one |
| Slow uploads to a fixed 1 MiB a second, past a lag of 32 MiB | Built first, and **failed** |
| **Hold uploads until the voter is within 8 MiB, for a bounded time** | Chosen |

## Why the first form failed

It passed its own tests, and a review. Two independent checks then broke it within minutes of each other.

- **The pace was a guess.** A disk capped at 2 MiB a second takes only 0.8 MiB of log while its tiles write too. The lag grew to 200 MiB,
  and there was no leader for 99 s, as without a brake ([run 8](fault-tests.md#run-8-skipping-and-the-brake)).
- **It let its whole queue go at once.** Lag is measured in committed entries, so it could not show again within one pass over the queue.
  Behind 12 Mbit/s, 13 uploads were acknowledged together and waited 64.7 s.
- **It let go of a voter that had been silent for 2 s,** which on a full link is probably most of the time.

The same run found a fault that no brake could cure. Ratis resigns when a majority has been silent for one election's timeout, here
0.9 s. Behind a slow link, the entries that catch a follower up delay its heartbeats by more than that. So each new leader resigned, and
began again. The leader now resigns after 5 s. That costs up to 4 s more when a leader can send but not hear.

## The second form

The voter sets the pace, and the only constant is the longest hold. That follows from two limits: a request's own time limit, and the
survey's exposure every 30 s. At most 4 MiB and one exposure are on their way, so lag shows before it can grow. Only one upload is held, and those behind
it get 425, so the leader keeps no queue.

One run each, with three nodes on one machine and one follower's log port narrowed by `tc`. The leader is killed at the last
acknowledgment, and one more exposure is sent.

| link | burst | the burst takes | from the kill until the next exposure is published |
| --- | --- | --- | --- |
| 12 Mbit/s | 20 of 100,000 detections, all at once | 47 s | 12.3 s |
| 5 Mbit/s | 24 of 40,000, eight at once | 47 s | 19.7 s |
| 7 Mbit/s | 3 of 400,000, two at once | 33 s | 47.9 s, of which that exposure's own bytes need about 18 |

The check that had measured 64.7 s gave 5.0 s. [The fault tests](fault-tests.md) have the runs on separate machines.

## What it costs

One slow voter now slows a backlog to its own pace, where it used to slow nothing. We took that, because the delay
comes before the acknowledgment, the files are safe at the telescope, and a crowded exposure every 30 s is never held. Behind a held upload,
`ingest` sends its whole window again: 20 exposures took 197 requests.

At first only a voter that a single failure would make necessary counted, so that one slow voter of five cost nothing. But five voters are
meant to outlast two failures. A follower was killed, and the leader 10 s later, and there was no leader for 70 s. Now every voter counts.

## A fault that the review found beside it

A node sends an upload to the leader again when the connection breaks. The second copy could be told "too early" while the first was on
its way, so a request got 425 and was saved. The model that found it proposed to look for the first copy among those in flight. That leaves a copy
which is still in the network, so instead any 425 or 429 becomes a 503 once a second copy has been sent.

## The tiles fall behind too

[Run 10](fault-tests.md#run-10-every-voter-counts) had waits of 95 and 96 s: five voters, two dead, and a third whose log had kept up on a slow
disk while its tiles had not. Replicas stop at three times `flush-mib` of unflushed data, and the log, which the brake kept busy, left the
flushes too little of the disk.

| option | verdict |
| --- | --- |
| Count a replica's lag, which the leader already hears | Not built. The signal comes when memory is already full, so catching up would still go at the disk's pace. A repair would slow every burst too |
| Let the last replica of a tile pass the bound on memory | Not built. It slows no burst, but the lag has no bound, so neither would the memory |
| **A node says when it holds twice `flush-mib`** | Chosen. The tiles then have a third of their room left. One slow node of a hundred fills up 33 times as slowly as one of three |

Our first rig on one machine, a loop device capped at 20 operations and 2 MiB a second, did not show the fault at all: its log was
slower than the real one's, so the tiles kept up. With `flush-mib=16` it did. One run each, with the leader killed for 90 s after 55 exposures:

| code | the kill came after | worst wait |
| --- | --- | --- |
| `8a04998` | 180 s | 97.6 s |
| with the signal | 314 s | 21.5 s |

A disk whose flushes fail, or hang for two minutes, does not count, since no pace would help it. We had forgotten the hang; a review found it.

## A slow write taken for a failed one

A trial of that change on separate machines kept the tiles current, and **failed all the same, with a wait of 108 s**. The slow voter took over 10 s to
sync its new term. Ratis may fail to write a term and carry on, so we restart the log when the term stays unwritten for 10 s. The restart, which reads and
syncs every segment, had not ended 200 s later, and no leader could be elected without it. We did not learn which of its steps took so long.

Our first fix looked at the term under Ratis's server lock, which a writer holds. That is true of a voter. A candidate writes under
another lock, and a review saw the new test fail in 16 runs of 31. The check now asks whether Ratis's temporary file is there, and the test forces
each role. A merge also gives way to an election between its steps now, and a restart no longer syncs each sound segment twice.

At 5 Mbit/s the brake let go for other reasons, which have [their own entry](narrow-links.md).

## The cause that we had only inferred

[Run 11](fault-tests.md#run-11-the-brake-follows-the-tiles) failed on the same two clusters, with 109 and 117 s. So full memory was a cause that we could
produce, and not shown to be the one that mattered: we had inferred it from the code, and measured nothing on the slow node. Thread dumps then showed
that **reads starved the appends**, which the brake cannot see, because the unflushed bytes fall. That has [its own entry](slow-last-replica.md).
The cold cache may also be why the log's restart took so long. The signal from the tiles nearly doubled a burst's time with three voters and a slow
disk, from 636 to 1,192 s.
