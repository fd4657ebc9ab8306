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

## What is still open

[Run 10](fault-tests.md#run-10-every-voter-counts) left two cases, and neither is fixed.

- **A slow node's tiles fall behind although its log keeps up.** With five voters, two dead and a burst, some tiles had only that replica
  left, and alerts waited 96 s. The leader already hears each replica's position, so the brake could count those too. The danger is that a
  node under repair, or one slow node of a hundred, would then slow every burst.
- **At 5 Mbit/s the brake lets go.** Our guess is that replies queue for over 5 s, so the voter counts as silent. The same rate on loopback, without
  delay or loss, did not show it. Judging a voter by whether its log has advanced lately would not depend on heartbeats. With three voters this
  case could break the minute as the contract states it, and no leader has been killed in it.

Smaller gaps: the warning about a lagging voter starts its count again whenever the lag dips, so it may come never or for every upload. No test
covers the 429 that becomes a 503, or that a newcomer to the voters does not count.
