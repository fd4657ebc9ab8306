# open-files-have-no-cap

**Open.** **Found by** a trial of copies. `load survey` onto three local nodes with 4,096 shards ran for 8 minutes, and ended with "Too many open files" under a limit of 20,000.

**Cause.** A run holds a file descriptor for as long as its shard is open. A load with `--dir` opens every replica of every node in one process, and flushes each to a run of its own.
That is up to 12,288 replicas there, so two runs for each pass the limit. With the default of 256 shards there are 768.

**Nothing is lost.** A load writes into the folder `loading`, which takes its place only when it is whole, and a node does not start meanwhile. Release 3.1.0 has the same loader.
With 256 shards and `ulimit -n 400` it failed likewise, with exit code 1, and the same load then succeeded under a higher limit.
So raise the limit, or load each node alone with `--settings`.

**The table of objects,** which is new in 4.0.0, also keeps all its files open: one for every 130,000 to 260,000 objects, or 4,000 to 8,000 for a billion on one node. The shipped services allow 65,536.
No node has been seen to run out. By the code, a part that cannot be written stays in memory, and one that cannot be opened is worked out again from its shard. A node evicts public clients as storage takes more descriptors.

| option | why not |
| --- | --- |
| A load flushes all of a node's shards into one file, as a node does, and merges less | It only puts the failure off: the last merges give each replica its own runs again |
| A load counts its descriptors first, and refuses | It does not know how many runs there will be, and a refusal loads nothing |
| A bounded cache of open files in `Disk` | This is the fix. But readers rely on an open file staying readable after it is deleted or replaced, so each such file would need a pin. That touches every read, and was not built |

**Tests.** `LoaderTest.aLoadHoldsFewerFilesOpenThanItHasShards` and `ShardTableTest.notEveryFileStaysOpen`, which are expected to fail.
