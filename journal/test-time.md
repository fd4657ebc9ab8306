# The suite's time

The release's tests took 53 minutes on two cores, and the suite has grown since. The target was 25 minutes with every check
kept, which is 3,000 core-seconds. **It is missed.** Figures are from a shared machine of 32 cores at loads of 15 to
235, where the same start of a node cost anything from 3.4 to 8 core-seconds.

## Where the time goes

Each thread of each process was sampled once a second. These are core-seconds, at a load mostly over 100:

| part | core-seconds | of which |
| --- | --- | --- |
| the 264 nodes of the `tools` tests, with the quick compiler alone | 5,400 | main threads, which is mostly starting, 850; compiler 840; merges and scrubs 500; the control thread 480 |
| the JVMs of those tests | 2,700 | the optimizing compiler 710; the simulation is the largest test |
| their commands, mirrors, brokers and browser | 500 | |
| Python's tests and the release's demo, before the changes | 950 | the optimizing compiler 270 |
| the tests of the other three modules, before the changes | 550 | the optimizing compiler 210 |
| compiling with Error Prone | about 250 | |

So the work is three times the budget on that machine, and most of it is real nodes doing what the tests ask. No profile had a
peak: an idle node takes 0.09 of a core, spread over heartbeats and TLS, and a seed of the simulation takes about 0.5 s, a fifth of it in CBOR.

## What was changed

| change | before | after |
| --- | --- | --- |
| The quick compiler alone in the processes that tests start. `RoutesEndToEndTest` and `LostFilesEndToEndTest` with Maven, alternately | 134, 134 core-seconds | 87, 89 |
| Tests that mostly wait run four at once: `LeadershipTest`, `RejoinTest`, `RatisLogTest`, `ClientTest` | 147, 124, 60, 33 s | 45, 40, 17, 17 s |
| The two filtered simulations really run in parallel. AssertJ had read their streams on one thread | 284 s | 58 s on five cores; no less processor time |
| Classes start in reverse order of name, since the long ones had come last. Computed from their times, for eight JVMs | 1,190 s | 1,030 s |
| On two cores, two classes run at once, and Python's tests beside them | | both cores are busy |
| The quick compiler alone for the launcher's build, the formatter and the three small modules' tests | | not measured apart |

On two cores with empty caches, the demo with its downloads and build took 2 minutes. The linters and the three small modules
had passed at 14 minutes, and Python and the release at 17. At 30 minutes the `tools` tests, which are five sixths of the work, were
about a third done. Everything passed after **63 minutes**, so the target is missed. That run was of d709d00, before the changes to the simulation and the order of classes,
and other work shared its cores at first. On 32 cores the suite takes 8 minutes.

The price: end-to-end tests no longer run on the code that the optimizing compiler makes. The release's demo, the simulation and the
runs on separate machines do, and `-Dtest.jit=4` brings it back.

## What lost

| option | why |
| --- | --- |
| An AOT cache for the nodes | With the quick compiler, a start fell only from 3.4 to 2.9 core-seconds. It needs jars and a training run for each build |
| No bytecode verification and no huge pages | About a tenth of a start, within the noise, and it drops a check |
| The quick compiler for Error Prone | Over 180 core-seconds on one thread, so every developer waits longer |
| 64 shards in place of 256 under Python's tests | The background threads cost as much each second as before. The guess was flushes; the largest part is the scrub, which hashes the same few files again and again, and SHA-256 has no intrinsic in the quick compiler |
| A slower scrub, fewer seeds, or shared clusters in fault tests | Each changes what a fault test checks |

What is left is to choose: a short suite for each change and the whole one less often, or fewer and longer-lived clusters, test by test.

## Two commands, and one queue

By release 3.1 the whole suite took hours on two cores, and fault runs missed their minute there. So classes marked `@LongRun` now run only with `scripts/test --all`, which CI uses.
No test was changed for that. Both trials had two cores to themselves, two classes at once, and warm caches of downloads.

| left out | result |
| --- | --- |
| the eight fault runs | Stopped after 23 minutes, at the start of the simulation, with Raft, Kafka and the commands still to come. `SameStreamEndToEndTest` alone took 308 s, and `WatchEndToEndTest` 253 |
| those, and the other classes that take clusters through restarts or load | We stopped it after 48 minutes, with 231 of its 232 classes done. The first 13 went to Python and the release |

The second trial was of unfinished work, with the lint's warnings allowed, and it was not clean: the format check failed, and so did a Python test and a Kafka test of the alert schema, which was
being changed. None failed on a time limit. A third, of 7003dc1e, passed in **49 minutes**. The rest of that machine was busy, and other work shared its two cores for the first minutes.

Each module now has its own tests. Maven would run them a module at a time, each waiting for the last one's slowest class, so `-Pone-queue` has the tools' Surefire scan them all.
The simulation needs the simulated sky and the verifier, which therefore became `referee`, below the server. A module for the simulation alone would have had no source.

## Release 4 outgrew the hour again

A run of the short command on two cores had done 78 classes after 31 minutes. By those classes' times in CI it would have needed about 70, so we stopped it. No single test was the cause: Python's took 18 minutes, and there were over 300 classes.

| change, none of which touches `--all` | what it saves on two cores |
| --- | --- |
| Ten more classes with real clusters are long runs | about 6 minutes, estimated from CI |
| The simulations run 40 seeds each | a second for each seed of the main one, which had 1,000 |
| So do the two filtered simulations, which at first did not heed that number | their 400 seeds had kept one of the two JVMs for 7 minutes |
| The recipes' purity is left out, and Java is compiled beside Python's tests | little. The guess was that those tests leave a core idle, but they then took 19 minutes |

`WarmUpTest` had been given 90 s on the clock, which said nothing of a node's limit of 20. It now also rehearses in a new JVM with the optimizing compiler, and bounds the processor time by that limit on four cores. At a load of 170 it took 49 of those 80 core-seconds.

The next run on two cores, before the filtered simulations were cut, took 61 minutes 40 s. Two of its 3,675 Java tests failed for causes that had nothing to do with the cores, and have been mended. No run has yet passed within the hour.
