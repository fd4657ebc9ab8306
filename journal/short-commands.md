# The time of `listen --json` and `ingest`

## The problem

`listen --json` took 14.8 s where curl took 2.3 s for the same lines. `ingest` took 3 s for 40,000 rows that upload in 0.1 s. The aims were 1.5 times curl, and 1.5 s.

The stream below is ten exposures with 20 to 29 earlier visits, 966 MB of JSON. The machine has 8 cores and also runs the node, unless a row says otherwise. Its speed
drifted by nearly a factor of two between series, so compare only within a row.

## `listen --json`

It rendered each alert alone on the reading thread, made a string of it, and wrote that in 8 KiB steps.

| step | `listen` | curl | before |
| --- | --- | --- | --- |
| Batches rendered on all cores and written as bytes, on 32 cores | 5.8 to 6.7 s | 1.7 to 3.0 s | 11.0 to 14.9 s |
| The same on 8 cores | 4.7 s | 2.2 s | |
| A young generation of 128 MiB. The default grew to gigabytes, and touching them took 5 s of system time | 3.7 s | 2.2 s | |
| The JVM told that it has four cores | 3.0, 3.4 s | 2.2 s | |
| As shipped, with four renderers, in a slower series | 4.4 to 6.5 s, median 5.8 | 3.9 to 4.3 s | 15.7 to 17.4 s |

More threads were slower, probably because they share the counters of code that is still being profiled. The JVM's start and the first alert take about 1.5 s,
which curl does not pay. Asking the node for JSON was not tried: it would need a second way to resume, and four times the bytes on the link.

## `ingest`

Nearly all of its time is the loading of classes and cold code.

| step | time | before |
| --- | --- | --- |
| Set up only the named command, and read the files while the client opens (three shared cores) | 1.6 s | 2.05 s |
| Also the small young generation, and no search for quotes where one thread reads | 1.8 to 2.0 s | 2.6 to 3.1 s |
| As shipped: also list the files and load the encoder meanwhile | 1.43 to 1.72 s, median 1.50 | 2.4 to 3.0 s |

Not kept:

- The quick compiler alone saves 0.3 s, but 2,000,000 rows take 8 s in place of 3.6.
- An archive of classes saves 0.4 s, but it needs a training run in each build, and fits only the JDK that made it.
- Reading the spool through plain buffers gained nothing that could be measured.

## On a quiet machine

As shipped, on 32 quiet cores that also ran the node, in three fresh clusters:

| command | time | aim |
| --- | --- | --- |
| `listen --json`, six times | 3.5 to 4.5 s. curl took 2.2 to 2.8 s the first time, and 1.3 to 1.6 s the second | Missed: 1.5 to 1.9 times curl, and 2.7 to 3.0 times its second reading |
| `ingest`, nine times | 1.27 to 1.64 s, median 1.49 | Met by the median only |
| the same with `-XX:+AutoCreateSharedArchive` | 1.06 to 1.21 s, but 2.7 to 3.1 s for the run that writes the archive | Not kept: it needs a writable folder, and slows the first run |
| a Python cone of 888,000 objects, six times | 2.1 to 2.9 s | Met: under 3 s |

`ingest` loads 5,100 classes, of which 3,700 are not in the JDK's own archive. Its options take about a third of its time, reading and checking the rows half, and sending the rest.

## The JDK's cache after all

These are three runs each of an `ingest` of 1,000 rows of CSV, on three quiet cores, with the options given by hand.

| | seconds |
| --- | --- |
| no cache | 1.16, 1.19, 1.65 |
| an archive of classes | 0.86, 0.88, 0.92 |
| the AOT cache | 0.66, 0.71, 0.72 |
| the same without its profiles, recorded from a real upload | 0.57, 0.59, 0.63 |
| the AOT cache, and the quick compiler alone, which slows large tables | 0.50, 0.51, 0.61 |

The aim of 0.5 s is missed. The JVM needs 0.15 s to reach `main`, and picocli's classes were still loaded from their jar. We expected the profiles to help, but they set the compiler going at once, and it took two thirds of the processor time.

A cache fits one JDK and one copy of the jars. We built two ways to make it.

- **The launcher records the user's own run** (the commit "Start ingest from a cache of its classes"). That covers the user's format and the HTTP client, and gave the 0.6 s above. But it was 30 lines of shell that passed through four states, it needed a writable
  installation, and a disk quota could make the JVM exit with an error after a good upload. It lost for those reasons.
- **The build rehearses a dry run.** That is one option in the launcher, and 6 s more for each build. It lacks the HTTP client's classes. On a busy machine an `ingest` of 1,000 rows took 2.3 to 3.1 s of processor time with it, and 3.7 to 4.4 s without.
  It has not been timed on quiet cores. A rehearsal against a node in the same process should close the gap, and is untried.
