package skytile.store;

import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksStoreTest {
  @Test
  void holdsWhatWasAppended(@TempDir Path folder) {
    try (RocksStore store = new RocksStore(folder, true)) {
      ModelShard model = new ModelShard(new SplittableRandom(1), 100);
      ShardStore shard = store.open(3);
      for (int step = 0; step < 100; step++) {
        model.appendTo(shard, 30);
        model.checkSome(shard);
        shard.flush();
      }
      model.checkAll(store.open(3));
    }
  }
}
