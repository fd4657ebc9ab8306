package skytile.store.shard;

import skytile.limit.MemoryShare;
import skytile.world.BoundedCache;

/** What all of a store's shards keep in memory between reads. Any of it may be dropped. */
record Caches(
    BoundedCache<RunFile.NodeKey, Directory> directories,
    BoundedCache<RunFile.NodeKey, Times> times) {
  Caches() {

    this(
        new BoundedCache<>(MemoryShare.RUN_DIRECTORIES.bytes()),
        new BoundedCache<>(MemoryShare.TIME_TABLES.bytes()));
  }
}
