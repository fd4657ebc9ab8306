# A killed process leaves Snappy's library

**Found by** fault runs, after which the temporary folder held 140 copies of it.

**Cause.** Snappy unpacks its native code, and deletes the file at the JVM's exit. Avro loads it for any container that it writes, so nodes, mirrors, the watcher and `listen --out` all had one.

**Fix.** They load it ahead of Avro, through `Snappy.cleanUp`, which deletes the file at once. Doing without the library lost, since an operator may have Kafka compress with it.

**Test.** `NativeCodecsTest`, whose process now ends as by a kill.
