package skytile.tile;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import skytile.node.RealWorld;
import skytile.store.SegmentStore;
import skytile.store.ShardStore;
import skytile.world.SimulatedDisk;
import skytile.world.World;

class UpkeepTest {
  @Test
  void aShardThatCannotBeFlushedKeepsNoOtherFromIt() throws InterruptedException {
    SimulatedDisk full = new SimulatedDisk(1);
    ShardStore failing = new SegmentStore(full).open(0);
    ShardStore sound = new SegmentStore(new SimulatedDisk(2)).open(1);
    failing.append(List.of(), 1);
    full.fillUp(0);
    List<Throwable> bugs = new CopyOnWriteArrayList<>();
    try (RealWorld threads = new RealWorld("", bugs::add)) {
      World world = threads.world();
      Shards shards = new Shards(world.loop());
      shards.add(0).store = Optional.of(failing);
      shards.add(1).store = Optional.of(sound);
      TileSettings settings = new TileSettings(1 << 20, Duration.ZERO, 1 << 20);
      world.loop().execute(new Upkeep(world, shards, settings, () -> 0)::start);

      for (long id = 1; id <= 2; id++) {
        sound.append(List.of(), id);
        awaitSynced(sound, id);
      }
      assertThat(failing.synced()).isZero();
      full.heal();
      awaitSynced(failing, 1);
    }
    assertThat(bugs).isEmpty();
  }

  private static void awaitSynced(ShardStore store, long id) throws InterruptedException {
    for (int waited = 0; store.synced() < id && waited < 3000; waited++) {
      Thread.sleep(10);
    }
    assertThat(store.synced()).isEqualTo(id);
  }
}
