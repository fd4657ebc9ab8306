package skytile.store.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import skytile.cluster.Charter;
import skytile.save.ledger.Lineage;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.BadInput;
import skytile.world.SimulatedDisk;

class TilingTest {
  private final SimulatedDisk disk = new SimulatedDisk(1);

  @Test
  void aLabelledFolderFitsItsOwnTilesAloneThoughItHasNoObject() {
    disk.create("tile-order-10-shards-16").close();
    Predicate<Charter> fits = Tiling.of(new SegmentStore(disk));

    for (int order = 0; order <= Charter.MAX_TILE_ORDER; order++) {
      for (int shards = 1; shards <= 160; shards++) {
        assertThat(fits.test(new Charter(order, 2, shards, 3)))
            .isEqualTo(order == 10 && shards == 16);
      }
    }
  }

  @Test
  void anOlderFolderDoesNotFitHalfAsManyShards() {
    try (ShardStore shard = new SegmentStore(disk).open(8)) {
      shard.append(List.of(), Lineage.unstamped(1));
      shard.flush();
    }
    Store store = new SegmentStore(disk);

    Tiling.require(store, new Charter(10, 2, 16, 3));
    assertThatThrownBy(() -> Tiling.require(store, new Charter(10, 2, 8, 3)))
        .isInstanceOf(BadInput.class);
  }
}
