# The first exposures after a start

The traps have since [come back](keeping-pace.md#the-compilers-traps-are-back).

## The problem

The number that we aim at includes the worst exposure, and the worst was always the first. Although a node rehearsed before
it reported ready, its first crowded exposure took up to 2.2 s for one subscriber where the fourth took 0.6 s. The benchmark
had hidden this behind up to ten warm-ups. A node that restarts in the night gets none.

We had put it down to code that the rehearsal never reaches: HTTP, TLS and Raft. That was wrong. A profile of the first three
ordinary exposures showed 28.7 core-seconds, of which 15.4 were in one loop, `History.read`, which the rehearsal had run
200,000 times. It normally takes 0.1 for as many.

## Three causes

**Compiled code was thrown away.** The JIT compiles a branch that it has never seen as a trap. The rehearsal's detections had no
flags and short histories, so real ones sprang traps, and the loop went back to profiled code. There every call bumps a shared
counter, and 32 threads on the same counters run about a hundred times slower. More cores make it worse. The same could happen
in the middle of any night, at the first detection of a new kind. That may be why one exposure of twelve cost 2.6 core-seconds among others of 0.6.

**Loops over a batch were never fully compiled.** The matcher's loops take 1,024 detections a call, so the rehearsal called each
only 200 times, under the 600 that the JIT wants. Matching and slicing the first two crowded exposures cost 15 core-seconds in place of 1.2.

**Memory was touched for the first time.** Filling the cache of windows cost 0.8 core-seconds for each ordinary exposure, and the
pool does it under a lock. On this kind of virtual machine a new page may also have to come from the host.

## Options

One run each, with ordinary exposures and one subscriber, as wait in seconds (core-seconds), on a shared machine:

| | first | second | third | twelfth |
| --- | --- | --- | --- | --- |
| the heap touched at the start | 0.41 (12.3) | 0.41 (11.4) | 0.34 (9.7) | 0.087 (0.76) |
| and no traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | 0.13 (2.9) | 0.095 (1.8) | 0.11 (1.8) | 0.067 (0.65) |

A richer rehearsal alone was not tried. It would cure the traps that we thought of, and leave the rest for some later night.
Compiling without traps removes the whole kind. It costs the compiler more time, and makes a few allocations slower
(`Unsafe_AllocateInstance`, 1.4% of one profile). The idle figures below show no loss once settled.

Keeping stale tasks in the compiler's queue (`TieredCompileTaskTimeout`, `Tier4LoadFeedback`) changed nothing that we could
see. Lower counts of calls (`Tier4MinInvocationThreshold=30`) did get the loops compiled.

## The choice

No traps, lower counts, a rehearsal on a more varied sky that goes through the real block writer, and the heap and the cache taken
while warming up. A node now holds about 3.3 GiB from its start, as it did before after one crowded exposure.

`a072551` and `1e77754` in turn, three runs each, on an idle 32-core AMD EPYC (family 25), with `--seed 31 --warm-ups 0`. Waits
in seconds:

| case | | first exposure of each run | last of each run |
| --- | --- | --- | --- |
| crowded, one subscriber | before | 1.90, 0.89, 0.92 | 0.79, 0.72, 0.61 |
| | after | 0.61, 0.54, 0.62 | 0.72, 0.53, 0.69 |
| crowded, 20 full and 280 filtered | before | 2.37, 2.38, 2.79 | 1.36, 1.53, 1.79 |
| | after | 1.81, 1.68, 1.62 | 1.39, 1.41, 1.44 |
| deep field | before | 0.51, 0.64, 0.61 | 0.39, 0.45, 0.44 |
| | after | 0.57, 0.42, 0.41 | 0.46, 0.36, 0.43 |
| ordinary, 20 full and 280 filtered | before | 0.81, 0.60, 0.65 | 0.22, 0.22, 0.27 |
| | after | 0.28, 0.26, 0.31 | 0.18, 0.19, 0.21 |

What is left in the first exposure to 300 subscribers is mostly the compiler's own work, on Netty's code.

## What it cost

On the newer, shared machine we later timed `a072551` and `baefcda` in turn, twice each, on crowded exposures to 20 full and 280 filtered
subscribers. The first exposure went from 1.85 and 1.98 s to 1.28 and 1.19 s. But the later ones' median went from 0.87 and 0.91 s to 1.07 and
0.99 s, and from about 17 to 20 core-seconds, so there a target of 1 s that the old code met when settled is now missed. We did not
separate compiling without traps from the advice to the kernel and the other changes between the two. The idle machine shows no such loss
(1.43 s, and 27 core-seconds as before). We kept it, because the worst exposure of a night counts for more than the settled one.

Running the newer code with the JIT's usual limits on traps later gave 0.93 s and about 18 core-seconds, against 1.07 s and 21, once each.
So it is the traps. [Three changes](socket-floor.md#the-rest-of-300-subscribers-time) won part of that back.
