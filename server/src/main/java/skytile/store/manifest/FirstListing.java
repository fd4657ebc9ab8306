package skytile.store.manifest;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import skytile.world.Disk;

/**
 * The shards' files as a store first found them. A store changes no shard's files before it has
 * surveyed that shard, so one listing serves every first survey. One each would make a start
 * quadratic in the shards.
 */
public final class FirstListing {
  private final Disk disk;
  private @Nullable Map<Integer, List<String>> names;

  public FirstListing(Disk disk) {
    this.disk = disk;
  }

  synchronized List<String> of(int shard) {
    if (names == null) {
      names = ShardFiles.list(disk);
    }
    return names.getOrDefault(shard, List.of());
  }
}
