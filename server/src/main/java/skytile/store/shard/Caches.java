package skytile.store.shard;

import skytile.limit.MemoryShare;
import skytile.world.BoundedCache;

/** What all of a store's shards keep in memory between reads. Any of it may be dropped. */
record Caches(BoundedCache<RunFile.TimesKey, Times> times, HotHistories histories) {
  Caches() {
    this(
        new BoundedCache<>(MemoryShare.TIME_TABLES.bytes()),
        new HotHistories(MemoryShare.HOT_HISTORIES.bytes()));
  }
}
