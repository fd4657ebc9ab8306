package skytile.owner;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.exposure.DetectionLayout;
import skytile.store.read.FoundCurves;
import skytile.store.read.OpenCurves;
import skytile.store.shard.ShardStore;
import skytile.wire.ByteSink;

/** Reads the histories of some alerts of one shard, as the Avro records that alerts have. */
final class StoredHistories {
  private StoredHistories() {}

  /** Adds each history's records as a row of their own. The keys' lengths bound them. */
  static void addRecords(ShardStore store, AlertKeys keys, Recipe recipe, AlertBytes.Builder out) {
    var _ =
        read(
            store,
            keys,
            keys.objects(),
            recipe,
            false,
            (history, row) -> {
              history.accept(out.begin(keys.curveBytes()[row]));
              out.end();
            });
  }

  /**
   * Shows each row a step that appends its records to a buffer, and says so.
   *
   * @param objects those of the rows whose steps will be taken, rising strictly
   * @param onlyIfCached to do nothing if the histories would have to come from the disk
   */
  static boolean read(
      ShardStore store,
      AlertKeys keys,
      long[] objects,
      Recipe recipe,
      boolean onlyIfCached,
      ObjIntConsumer<Consumer<ByteBuffer>> taker) {
    if (onlyIfCached && !store.isIndexCached(objects)) {
      return false;
    }
    try (FoundCurves found = store.find(objects, 0, keys.lastExposure() - 1)) {
      if (onlyIfCached && !found.isCached()) {
        return false;
      }
      DetectionLayout layout = recipe.schema().history();
      try (OpenCurves curves = found.open(layout.wanted())) {
        for (int row = 0; row < keys.size(); row++) {
          int object = Arrays.binarySearch(objects, keys.objectIds()[row]);
          long through = keys.exposureId(row) - 1;
          taker.accept(to -> curves.write(object, through, layout, ByteSink.into(to)), row);
        }
      }
      return true;
    }
  }
}
