# Merging by day

## The problem

Each flush was followed by the merges that keep a shard's levels geometric. Over 3,000 exposures a node wrote 454 bytes for each detection, and the target was 150. But a level that is not merged
must be opened by reads, and those are on the way of every alert.

## Reads skip other fields

A night's flushes hold different fields, yet a read opened every run to learn that. A run now records its cells of order 5. So the bound is on the levels that hold one place, and a
wide survey hardly merges by night.

## A field that is visited again and again

`WriteCostBench` plays 3,000 ordinary exposures of 30 fields, on 16 of the 256 shards. Every flush then holds every field, which is the worst case. Bytes are the kernel's count for each detection. Add 69 for
the flush and 25 for the exposure files. The reads are one exposure's sums, lengths and curves, in one thread's processor time on a shared machine, where equal runs differed by a tenth.

| policy | merged at once | merged in the idle time after | in all, before that idle time | reads, ms |
| --- | --- | --- | --- | --- |
| as before, after each flush | 366 | 0 | 460 | 125 |
| at over 10 levels in all | 94 | 46 | 188 | 218 |
| at over 16 | 54 | 46 | 148 | 251 |
| at over 5 of those that idle time would merge | 210 | 3 | 304 | 143 |
| **live: at over 5 small levels** | 145 | 46 | 239 | 161 |
| **backlog: at over 15** | 57 | 46 | 152 | 240 |

We had expected one bound to serve. None does: the bound that meets the target doubles the reads. A backlog is short of disk and a live exposure of time, so each has its own, and the merges that a backlog put off
begin two seconds after it. **So the target is about met only in a backlog, and only before the idle time's merge.** This sky keeps 46 bytes a detection, since a fifth of its detections are their object's only one.
One flush and one merge therefore cost 140 with the exposure files, and any policy that merges twice misses.

## Ten years

`MergePolicyTest` has 1,900 fields, 60 flushes a night, and a deep field every tenth night.

| policy | times a detection is rewritten; by night | levels that hold a read's field: mean; worst | largest merge by night, in nights of detections |
| --- | --- | --- | --- |
| after each flush | 18.7; 18.7 | 3.8; 8 | 3,441 |
| by night as by day, once over 5 levels | 11.9; 0.71 | 3.9; 11 | 653 |
| **by night only levels no larger than all newer ones** | 11.9; 0.05 | 3.9; 10 | 0.5 |

The middle row was our first try. When a shard's large levels were nearly due, a deep field's merge set them all off at night. A lower ratio by night cannot reach them.

At 46 bytes, ten years write about 640 bytes for each detection, with the flush and the exposure files. The largest merge is three quarters of a shard, so twice the largest shard is still enough free space. It goes in steps
of 8 MiB, and no read or append waits for one. A cold read opens as many levels that hold its field as before, and none of the others.

## A crowded backlog

`bench crowded --backlog 120` was not timed to its end. Its loading is a backlog too: three nodes on a quiet machine of 32 cores took 105 exposures in 27.7 and 29.2 s, with the benchmark's own generator and
reference on the same cores. Those were 70% busy, and the disk wrote 220 to 630 MB a second with at most 3% of the time spent waiting. So the cores are the limit, and 120 in 12 s is most likely missed by far. Proposing and
the rule are two thirds of [one thread's time](one-flush-file.md#columns-by-themselves), and proposing grows with the levels that a backlog leaves.
