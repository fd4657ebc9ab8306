# Whole and next

Its evidence of a whole entry is **overtaken** by [seals](seals.md). Its rules of order hold.

## The problem

The watcher and `ingest` guessed in five places, and each guess could lose detections for good. All were reproduced on the release before.

| guess | what broke it |
| --- | --- |
| a marker vouches for all of its folder | `rsync -a` sends the marker first: 2,000 of 40,000 detections were saved |
| a rename means finished | an interrupted `rsync -P` renames its partial file in |
| after one gap, gaps are usual | 9 overtook an 8 that was still under a hidden name |
| what has arrived is in order | rsync sends `e10` and `e11` before `e8` |
| the number in a name is the chip of any exposure with two tables | both tables of `visit17.vot` became chip 17 |

The first four share a cause: one good sign was allowed to excuse a bad one. The rule now has no such trades. An entry goes when it is
whole (its writer has said so, nothing in it is unfinished, and it has its chips) and next (its number is, and nothing unfinished
comes before it). Whatever is absent on purpose has a file of its own that says so.

## Choices

**A dead chip.** A list of files inside the marker can be read half-written, and a list that must be renamed in cannot be trusted after
the watcher was down. An empty `17.csv.missing` has no half-written state, and survives any copy. Reusing `.skip` was tempting, but an operator
who renames 200 chip files one by one would have had the rest saved short in between.

**rsync's partial files.** Its `cleanup.c` sets the time to 0, and rsync 3.5.0 gave 00:00:00.398 on 1 January 1970: the fraction stays, so a test for
0 would have missed it. We guessed that this was all. But without `--times` the time is left alone. Refusing every rename of rsync's
without kept times would stop each plain `rsync file host:`. So only a text file whose size is a whole number of rsync's 32 KiB chunks is
held then. That should stop one such file in 32,768 wrongly, and it misses compressed and resumed transfers, and those into a subfolder.

**Unseen renames.** The inference from a writer's habit and from change times took four kinds of sighting, and still needed the operator's
word. Now that word is the evidence, and only a write in place that was seen overrules it. The two classes went from 384 lines to about 155.

**Hidden files.** Letting any hidden file hold the queue would stop the night for a `.DS_Store`, or for ever behind a writer that always has its next file
open. Where the number is next, nothing can come between, so only the rest needs care: there a hidden file holds what came after it was begun.

**Counters.** A counter in the names is held to the rule for ids. A clock in the names looks the same, with a step of 30, so the usual shapes of
times are left out. A bare `HHMMSS` is not among them, and needs `--gaps`: that costs a message, where the other mistake costs the order.

**Times that differ by milliseconds.** With an id they are one exposure. Without one, joining them would be a guess, so they are refused. In the real
tables that we have, the nearest two times are 38 s (ZTF) and 34 s (Rubin) apart.

**A lost log.** Comparing every old entry first kept new ones waiting. Passing over them would hide a changed file. They were saved in order, so a
binary search finds the last one, and the others are compared in idle time.

| 600 saved files of 1,000 rows, no log, three nodes | before | now |
| --- | --- | --- |
| from the watcher's start until a new file is saved, in turn | 28.8, 34.6, 31.2 s | 5.8, 4.0, 3.2 s |
| from `cluster up` after a restore until 10 lost files are saved again | not until a new file came | 2.6, 1.5, 1.1 s |

A restore that also brought a new authority took 17 s, in one run: a request to a node that is no longer trusted looks like an outage, and has 30 s
of patience. The machine had 32 cores, and a load of about 50 from other work.

**The alarm.** A report to the cluster would need a route, a store and an expiry, and would fall silent with a refused token. A file for the
node exporter needs another program. The watcher serves `/metrics` itself, and Prometheus's `up` tells when it is dead.

## Under faults

`rsync -aP` brought 30 exposures of 40,000 detections with no ids and with markers, half as folders of 200 chips. It was interrupted 16 times, the watcher
was killed three times, and one of three nodes twice. All 30 were saved whole and in order. That was one run.

## What it cost

We expected the package to shrink, and it grew from 2,331 lines to about 2,810. Deleting the inference saved some 230. The rules for hidden
files and counters, the checks of plain `ingest`, the search, the metric and the renewed connection took more.
