package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.simulation.Timeline.SECOND;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import skytile.exposure.HistoryDigest;
import skytile.mirror.Rewind;
import skytile.node.RealWorld;
import skytile.save.ledger.Lineage;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.SimulatedDisk;

class RewindTest {
  @Test
  void aRewindThatCannotReadTheListOfShardsFailsAndCanBeRunAgain() {
    Site site = Site.where(each -> each.machines.size() == 1);
    SimulatedMirror mirror = SimulatedMirror.of(site, 1);
    Telescope telescope = new Telescope(site, 2);
    Lineage common = observe(site, telescope, mirror, 1);
    Lineage end = observe(site, telescope, mirror, 2);
    mirror.close();
    site.close();
    SimulatedDisk shards = new SimulatedDisk(1);
    Store store = new SegmentStore(shards);
    try (ShardStore onlyInTheList = store.open(0)) {
      onlyInTheList.append(List.of(), end);
      store.flush(List.of(onlyInTheList));
    }
    LongFunction<Optional<HistoryDigest>> theirs =
        id -> id <= common.exposureId() ? common.digest() : Optional.of(new HistoryDigest(1, 1));

    List<Throwable> bugs = new CopyOnWriteArrayList<>();
    try (RealWorld threads = new RealWorld("", bugs::add)) {
      shards.failSome(Set.of(SimulatedDisk.Call.READ), 1);
      assertThatThrownBy(() -> Rewind.run(threads.world(), mirror.storageWith(shards), theirs))
          .isInstanceOf(UncheckedIOException.class);
      shards.heal();
      Rewind.run(threads.world(), mirror.storageWith(shards), theirs);
    }

    assertThat(new SegmentStore(shards).history().shards()).containsExactly(common);
    assertThat(bugs).isEmpty();
  }

  private static Lineage observe(
      Site site, Telescope telescope, SimulatedMirror mirror, int count) {
    telescope.observeUpTo(count, SECOND);
    site.timeline.rest(Duration.ofSeconds(30));
    return mirror.mirror().ledger().decided().lineage();
  }
}
