# Fast exports

**The problem.** Release 3.1.0 exported 100 million detections at 1.75 million a second, on ten cores that it shared with three nodes. It gave each value to Parquet's row writer, boxed and by name, and read four shards at once.
It kept all of a backup's shards open, and its heap could grow to a quarter of the machine. The aim was five times that rate, with an object's row grown from 6 columns to 43, some of which need its newest alert's scores.

**The floor.** A detection is 35 stored bytes, and 46 exported ones with its share of the objects. A disk that copies 777 MiB/s so allows 17 million a second. On ten cores the aim leaves 1.1 core-µs a row, for the command and the nodes together.

## Figures

25 million detections of 5.1 million objects in 256 shards, on eight cores of a machine with a load average of 25 to 70. Wall times there mean little, and equal runs differed by a fifth in processor time.
"Warm" is the second and third export of one process, from a backup. Each row adds to the one above.

| | core-seconds, cold | warm | resident | MiB of detections; objects |
| --- | --- | --- | --- | --- |
| the row writer, with 6 columns of objects, from a cluster (the command alone) | 69 | | | 845; 109 |
| whole rows of fixed width, encoded a column at a time | 37 | 20 to 24 | 10.7 GB | 708; 294 |
| an array for each word of a row, and dictionaries without hashing for narrow ranges | 41 | 21 to 25 | 10.6 GB | 710; 294 |
| Zstandard at level −1, and codes packed tightly | 28 | 15 to 20 | 10.7 GB | 787; 310 |
| a young generation of 1 GiB, in huge pages | 27 | 13.5 to 14 | 1.3 GB | |
| buffers that each thread keeps, and a heap of 2 GiB | 27 to 31 | 13 to 13.5 | 1.4 to 2.2 GB | |

So a row costs about 0.53 core-µs, and a new process 14 core-seconds more, mostly for compiling. From a cluster, the node adds about 0.3 core-µs a row.
By that arithmetic ten cores give about 9 million rows a second at 100 million. A quiet machine gave less: 48 million rows took 10.3 and 8.9 s, with the start, on 24 cores that the nodes shared. That is 4.7 and 5.4 million a second, so the aim is missed. The command used 70 and 59 core-seconds, and one node three quarters of the nodes' 22 to 26.

The profile is now flat: the objects' rows take a quarter, Zstandard 15%, the kernel 15%, and unpacking the store 13%. In DuckDB, the sums of hashes over all of 3.1.0's columns are the same for the old export and both new layouts.

## What failed, and wrong guesses

- Gathering a column from whole rows led the profile, so rows became an array for each word. That alone gained nothing measurable, because first touches of an ever larger heap took a quarter of the time.
  Whole rows are in 16f14ad8, and went in f58af5b5, "Keep an export's rows by words, in buffers that each thread reuses".
- A young generation of 512 MiB without a limit on the heap still reached 9.9 GB. Each file's buffers lived long enough to be promoted, and the collector grew the old generation rather than collect it.
- Huge pages alone made it worse (48 core-seconds cold against 37), and a node's flags against deoptimization did nothing. Buffers of 256 KiB in the HTTP client saved 0.6 core-seconds of 35, and were left out.

## Choices

- **Encodings.** Plain values and dictionaries are what every reader knows. Split byte streams would suit `ra` and `dec`, and were not tried.
- **Objects are walked in the command,** by the definition that queries use. Reading a node's derived table would save that quarter, but a backup has none, and the export would need two ways.
  A curve that a page cuts is read again in pages, so no length of curve needs more memory.
- **Recipes.** An object's scores need the recipe of its newest exposure. Reading the whole register first held up the shards for 1.3 s, and longer with each night. Recipes never fall, so bisection finds them, and the coverage is written beside the shards.
- **Open files.** A shard of a backup is closed once it is read, and fewer are read at once as increments pile up. One shard still holds a file of each increment.

## A second look

16 million detections of 3.4 million objects, from one node on busy cores. Equal runs took 18 to 33 core-seconds in the command, so gains are read from the profile. The files kept their bytes.

| change | before | after |
| --- | --- | --- |
| a column's range is found without a branch on its type | 1.0 to 1.2 core-s | 0.1 |
| an object's recipe is not sought in a tree of boxed ids | 0.4 core-s | 0.03 |
| each request goes to the node with the fewest under way, and 16 shards are read in place of 12 | one node read every page | not timed |

An export of next to nothing costs 9 core-seconds, and the rest about 0.6 core-µs a row in the command and 0.2 in the node. On ten cores that would allow 11 million rows a second at 100 million, if every core were full throughout. **The aim is still not shown.**

Up to 5 core-seconds go to the interpreter, while the workers keep the compiler from its cores. One loop that seemed slow was only that, and rewriting it gained nothing.
`-Xbatch` doubled the wait, and the first compiler alone, less inlining and later profiling all stayed within the noise.
