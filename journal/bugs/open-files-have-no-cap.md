# open-files-have-no-cap

**Found by** a trial of copies. `load survey` onto three local nodes with 4,096 shards ran for 8 minutes, and ended with "Too many open files" under a limit of 20,000. With 256 shards and `ulimit -n 400` it failed likewise.

**Cause.** A run holds a descriptor for as long as its shard is open, and a load opens every replica of every node in one process. The table of objects keeps all its files open too.

**Fix.** `OpenFiles` keeps the files that a process reads within half of its descriptors, and within 32,000 because of their mappings. Past that, one that was not read lately is shut, and opened again for its next read.
Readers rely on a file staying readable after it is deleted or replaced. So only a file that still has its name is shut, and it is opened again before it loses that name.

| option | why not |
| --- | --- |
| A load flushes all of a node's shards into one file, and merges less | It only puts the failure off: the last merges give each replica its own runs again |
| A load counts its descriptors first, and refuses | It does not know how many runs there will be, and a refusal loads nothing |
| A bound for each store | A load has many stores, and another view of the same folder could delete a file that is shut |

**Cost.** Each read takes its file's lock twice, and each opening asks for its attributes. Neither was timed. Past the bound, a file that another program deletes gives an error at its next read, and not at the next start.

**Tests.** A load of 256 shards onto three nodes now succeeds under `ulimit -n 400`. That of 4,096 was not run again. `OpenFilesTest`, `LoaderTest.aLoadHoldsFewerFilesOpenThanItHasShards` and `ShardTableTest.notEveryFileStaysOpen`. The last two counted the handles of a simulated disk, which has no descriptors.
They now count the real ones of a real folder, against a lower bound than before. A second reader saw that all three bring their own bound, so `FewDescriptorsEndToEndTest` has a real `load` under a real limit.
