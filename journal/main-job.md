# The main job, and what to aim at

## The problem

"Within sixty seconds" is the promise, but it is a poor thing to optimise: almost any design meets it on a quiet
night, and says nothing about the night when a crowded field and a dead machine coincide. We needed one number.

## The choice

The main job runs from an exposure's acknowledgment until the slowest subscriber holds 99% of its alerts. The
number is that wait's 99th percentile and its worst, over a night.

Other clocks that we considered:

- **From the start of the upload.** It includes the telescope's link, which is not ours. But leaving it out invites
  moving work in front of the acknowledgment, and we later did exactly that (see `early-resolution.md`). So `bench`
  prints the upload beside the wait, and both have targets.
- **Until "published" in the log.** A node can measure that alone, and the web page shows it. For a crowded
  exposure it is about 60 ms of a wait of 800, so it would have hidden the real bottleneck.
- **The mean over alerts.** The last alerts of an exposure are as valuable as the first, and a mean forgives a
  straggling shard.

The reference load is one 9.6 deg² field, with 40,000 detections (ordinary) or 400,000 (crowded), of which 80% match
an object with about 60 earlier detections. A full stream of a crowded exposure is 860 MB. One loopback connection
carries about 4 GB/s, so nothing can beat 0.2 s, and we aimed at 0.5 s: about a hundredth of the promise, which
leaves room for a cold cache, a failover and slower machines all at once.

## The baseline

`first-end-to-end` is our name for commit `4f4e8b6c6ab903fa7ff9a8491b6da04e64c660d9`, the first at which `bench` ran against a
cluster. Three runs of `./skytile bench ordinary crowded` on an idle 32-core AMD EPYC virtual machine, with three nodes
and one subscriber, gave these medians (and worst exposures), in seconds:

| case | upload | wait | core-seconds |
| --- | --- | --- | --- |
| ordinary | 0.044, 0.039, 0.033 | 0.247, 0.228, 0.146 (0.467) | 1.11, 1.40, 0.76 |
| crowded | 0.187, 0.122, 0.115 | 1.121, 1.007, 0.909 (1.680) | 6.64, 6.73, 6.04 |

The very first run, on a machine that eight builds were sharing, gave 1.79 s for crowded. We stopped quoting
anything measured there without saying so.

Our guess was that matching would be the slow part, since it is the hardest to get right. It took 20 ms. Nine
tenths of the wait was moving 860 MB of histories to a socket.

## From the first version to release 2

On an idle machine of 32 cores, 4f4e8b6 and 82c3444 were timed in turn. An ordinary exposure's median wait was 0.269, 0.172 and 0.165 s against 0.169, 0.142 and 0.143 s. A crowded one's, in a
single run, was 0.90 against 0.74 s. Release 1.1 lies [ahead of both](figures-of-release-2.0.md#one-machine) on loopback: release 2 spends that on packed histories, the new rule and limits, and gains on far links.
