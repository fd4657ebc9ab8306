# The layout of histories: bit columns stay, and short pieces share blocks

In 3.1.0 a history's entry cost 102 core-ns to deliver, 48 of them in decoding blocks, where a socket needs 9. With short histories the store cost about 4 core-µs a
detection to write and 3.5 to read ahead. A prototype had suggested *byte rows*, which decode with one vector instruction.

All figures are processor time on one thread of an AMD EPYC with AVX-512, under a node's compiler flags. The machine was overloaded, so compare only within
a table, whose runs were side by side unless it says otherwise. Repeats differ by a tenth, and by more from hour to hour.

## Decoding

`LayoutBench` checked and decoded blocks of 512 detections from memory. It is in 92bbab41, and bcb1c4c3, "Remove byte rows, which lost to bit columns", took it out.
The vector variant needs an incubating module that the build lacks, so it was a patch to that benchmark, and is in no commit.

| layout | bytes an entry | ns with AVX-512 | with `-XX:UseAVX=2` |
| --- | --- | --- | --- |
| **bit columns, all in one pass** | 19.7 | 15.8 | 14.4 |
| byte rows, field by field | 23.7 | 12.8 | 11.4 |
| byte rows, by `expand` and two XORs | 25.2 | 2.9 | 467 |
| Avro, only copied | 41.0 | 1.3 | 1.9 |

The vector decoder is five times as fast where it works, and useless elsewhere, so it would need a second decoder beside it. It also makes every
disk, backup and cold read 28% larger. Plain byte rows buy a fifth of the time with a fifth more bytes. We did not put either into the store, so what they cost cold is arithmetic.
Splitting the one pass into five tighter loops gained about 6%, and was left out. Writing small flags without a loop later gained 7% or more, in each of three pairs of runs.

What settled it was a profile of the whole read. We had guessed that decoding was the cost. In a stare, it was 22 of 62 ns. The rest was two system calls in each of a dozen
levels for each object. No layout mends that, and [keeping hot histories](hot-histories.md) removes both. So the smallest layout stays.
**A history that is not hot still costs 15 ns to decode, and vector rows are the known way to lower that.**

## Sharing

A crowded field's newer levels have one row for each object. Each such piece had a block of its own: 41 bytes, a checksum, and a header to parse at each read and merge.
Each leaf also had its own time table, which in a stare was as large as an object's blocks.

Now pieces of up to 16 rows share blocks of about 128, and neighbouring leaves share a time table while it is at most twice what one of them uses. An old run is the case in which nothing is
shared, so one reader serves both, and nothing is rewritten. Shifts were packed as unsigned numbers, so any block with both signs spent 32 bits on each. They now keep their signs.

`PaceBench fields 400000 24 100` is one replica's work at a mean history of 8. These are separate runs, in core-ns a detection.

| each change, on top of those above | match | find and walk | flush | merge | bytes stored | written |
| --- | --- | --- | --- | --- | --- | --- |
| before, with a second pass for lengths | 605 | 1,805 | 311 | 795 | 52.0 | 121 |
| one pass, and shared blocks | 559 | 1,387 | 273 | 581 | 40.2 | 92 |
| free space without reading the table of mounts; no lock for each piece | 558 | 1,416 | 241 | 270 | 40.2 | 92 |
| **a backlog merges at 10 levels, not 15** | 442 | 1,178 | 250 | 286 | 41.7 | 92 |
| at 5 levels | 348 | 1,000 | 254 | 326 | 41.8 | 113 |

Five levels cost least of the processor, but [a backlog is short of disk](merging-by-day.md), and they write a quarter more. A stare of 1,900 visits, two fifths of whose rows are lone noise,
stored 61.8 bytes a detection and wrote 117. Shared time tables alone made that 53.9 and 100, and all of the above 44.7 and 87.

We expected shared blocks to cut merges fivefold, and they cut a quarter. Half of what was left was `Files.getFileStore`, called to see whether a merge had room.

**The aim of 2.5 core-µs for a cluster's stores is missed.** Three replicas write for 1.7, matching takes 0.4, listing 0.4, and reading tile by tile 1.3. That is 3.9, against 6.4 before in the same run.
What remains is flat, at some 250 ns a piece. In a cluster it is more where calls are small: with exposures of 40,000 in twelve parts a call has 13 rows, and reading the store was two fifths of a node's samples.
Listing and building read the same leaves. Keeping the pieces from one to the other would save about a third of that.

## Reading ahead

It used to find every piece of a field before it asked whether they were cached. Now it asks the kernel about a whole run of up to 8 MiB, or else about the stretches that its leaves name.
In a cached backlog of crowded fields it fell from 3.5 core-µs a detection to about 0.15.

## A cold field gains little

`bench year-ten --shape 3x2 --history hit --full 0 --parts 8 --cold` has 40,000 alerts, with histories of 327. In one run of each, 3.1.0 read 308 MB an exposure and this code 229.
But the median wait went only from 1.08 to 1.02 s, and the processor time from 5.1 to 4.6 s, which is within the noise and ten times the plain sockets' wait. Decoding was a twentieth of the profile.
A fifth was TLS between nodes, since a cold shard is built by its owner, and an eighth was reading files. A cold history is also read twice, for its head and for its records. The crowded case was not run.

## What gained nothing

| tried, in `PaceBench` | result |
| --- | --- |
| leaves of 128 or 64 entries | sparse reads the same, dense ones 10% to 25% slower |
| skipping layers whose next object is known to be later | 2%, within the noise |
| flushing without joining the layers first | the same time, with less garbage, so it stays |
| `InlineSmallCode=6000`; compact object headers; `UseAVX=2` | all within the noise |
| letting the compiler set traps again | reads 7% to 16% faster, writes the same. [A node's first exposures](first-exposures.md) took three times as long that way, so the flags stay |
