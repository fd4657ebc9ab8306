package skytile.store.index;

import skytile.limit.MemoryShare;
import skytile.store.block.Times;
import skytile.world.BoundedCache;

/** What all of a store's shards keep in memory between reads. Any of it may be dropped. */
public record Caches(
    BoundedCache<RunFile.NodeKey, Directory> directories,
    BoundedCache<RunFile.NodeKey, Times> times) {
  public Caches() {

    this(
        new BoundedCache<>(MemoryShare.RUN_DIRECTORIES.bytes()),
        new BoundedCache<>(MemoryShare.TIME_TABLES.bytes()));
  }
}
