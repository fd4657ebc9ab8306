package skytile.store.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.store.CorruptData;
import skytile.store.CurvePosition;
import skytile.store.Region;
import skytile.store.write.Tuning;
import skytile.world.SimulatedDisk;

/**
 * Three shards that two flushes wrote, and what each kind of damage to their shared files costs.
 */
class FlushDamageTest {
  private static final Tuning TINY = new Tuning(3, 2, 1000, 2, 1 << 20, 3);

  private final SimulatedDisk good = new SimulatedDisk(1);
  private final List<ModelShard> models =
      IntStream.range(0, 3)
          .mapToObj(seed -> new ModelShard(new SplittableRandom(seed), 9))
          .toList();

  FlushDamageTest() {
    Store store = new SegmentStore(good, TINY);
    List<ShardStore> shards = open(store);
    for (int flush = 0; flush < 2; flush++) {
      appendToAll(shards);
      store.flush(shards);
    }
    shards.forEach(ShardStore::close);
  }

  private static List<ShardStore> open(Store store) {
    return IntStream.range(0, 3).mapToObj(store::open).toList();
  }

  private void appendToAll(List<ShardStore> shards) {
    for (int shard = 0; shard < 3; shard++) {
      shards.get(shard).append(List.of(models.get(shard).next(4)), models.get(shard).lineage());
    }
  }

  private void checkAll(List<ShardStore> shards) {
    IntStream.range(0, 3).forEach(shard -> models.get(shard).checkAll(shards.get(shard)));
  }

  private List<String> named(String suffix) {
    return good.list().stream().filter(name -> name.endsWith(suffix)).toList();
  }

  @Test
  void aFlippedBitInAFlushFileIsFoundByTheScrubAndCostsOneSection() {
    String name = named(".runs").getFirst();
    for (int at = 0; at < good.read(name).orElseThrow().length; at++) {
      SimulatedDisk disk = good.copy();
      List<ShardStore> shards = open(new SegmentStore(disk, TINY));
      shards.forEach(shard -> shard.scrub(1 << 20));
      disk.flipBit(name, 8L * at + at % 8);
      List<ShardStore> damaged = new ArrayList<>();
      for (int shard = 0; shard < 3; shard++) {
        try {
          shards.get(shard).scrub(1 << 20);
          models.get(shard).checkAll(shards.get(shard));
        } catch (CorruptData _) {
          damaged.add(shards.get(shard));
        }
      }
      assertThat(damaged).hasSize(1);
      assertThat(damaged.getFirst().damage().orElseThrow().through()).isLessThanOrEqualTo(3);
    }
  }

  @Test
  void aLostOrShortFlushFileKeepsNoShardShutAndIsPatchedSectionBySection() {
    String name = named(".runs").getFirst();
    for (Consumer<SimulatedDisk> damage :
        List.<Consumer<SimulatedDisk>>of(
            disk -> disk.delete(name),
            disk -> disk.write(name, Arrays.copyOf(good.read(name).orElseThrow(), 9)))) {
      SimulatedDisk disk = good.copy();
      damage.accept(disk);
      List<ShardStore> shards = open(new SegmentStore(disk, TINY));
      List<ShardStore> peers = open(new SegmentStore(good, TINY));
      for (int at = 0; at < 3; at++) {
        ShardStore shard = shards.get(at);
        Region region = shard.damage().orElseThrow();
        assertThatThrownBy(() -> shard.anchors(new long[] {0, Long.MAX_VALUE}, 99))
            .isInstanceOf(CorruptData.class);
        try (Store.Replacement patch = shard.patch(region)) {
          patch.addLightCurves(peers.get(at).page(region, CurvePosition.at(0), 99).curves());
          peers
              .get(at)
              .visits(region.firstVisit(), region.lastVisit(), 99)
              .forEach(patch::addVisit);
          patch.commit(shard.appliedLineage());
        }
      }
      disk.powerCut();
      checkAll(open(new SegmentStore(disk, TINY)));
    }
  }

  @Test
  void damageToOneCopyOfTheListCostsNothingAndTheScrubMendsIt() {
    for (int copy = 0; copy < 2; copy++) {
      for (int kind = 0; kind < 3; kind++) {
        SimulatedDisk disk = good.copy();
        harm(disk, copy, kind);
        Store store = new SegmentStore(disk, TINY);
        List<ShardStore> shards = open(store);
        checkAll(shards);

        store.flush(shards);
        harm(disk, copy, kind);
        store.scrub();
        harm(disk, 1 - copy, kind);
        checkAll(open(new SegmentStore(disk, TINY)));
      }
    }
  }

  private static void harm(SimulatedDisk disk, int copy, int kind) {
    String end = copy == 0 ? "a.list" : "b.list";
    String name = disk.list().stream().filter(it -> it.endsWith(end)).findAny().orElseThrow();
    switch (kind) {
      case 0 -> disk.flipBit(name, 300);
      case 1 -> disk.delete(name);
      default -> disk.spoil(name);
    }
  }

  @Test
  void withNeitherCopyNoShardIsTakenForEmptyAndNothingIsDeletedUntilAllAreReplaced() {
    for (int kind = 0; kind < 3; kind++) {
      SimulatedDisk disk = good.copy();
      harm(disk, 0, kind);
      harm(disk, 1, kind);
      List<String> before = disk.list();
      List<ShardStore> replaced = new ArrayList<>();
      Store store = new SegmentStore(disk, TINY);
      for (int shard = 0; shard < 3; shard++) {
        store = new SegmentStore(disk, TINY);
        store.expect(List.of(0, 1, 2));
        assertThat(store.history().isPartial()).isTrue();
        replaced.clear();
        for (int other = 0; other < 3; other++) {
          try {
            replaced.add(store.open(other));
          } catch (CorruptData | UncheckedIOException _) {
            assertThat(other).isGreaterThanOrEqualTo(shard);
          }
        }
        assertThat(replaced).hasSize(shard);
        store.flush(replaced);
        assertThat(disk.list()).containsAll(before);
        try (Store.Replacement copy = store.replace(shard)) {
          models.get(shard).copyInto(copy);
          replaced.add(copy.commit(models.get(shard).lineage()));
        }
      }
      store.flush(replaced);

      assertThat(disk.list()).doesNotContainAnyElementsOf(before);
      disk.powerCut();
      checkAll(open(new SegmentStore(disk, TINY)));
    }
  }

  @Test
  void aListThatCannotBeReadForAWhileLosesNothing() {
    Store store = new SegmentStore(good, TINY);
    good.failSome(Set.of(SimulatedDisk.Call.READ), 1);
    assertThatThrownBy(() -> store.open(0)).isInstanceOf(UncheckedIOException.class);
    store.flush(List.of(), () -> {}, _ -> 1);
    good.heal();

    checkAll(open(store));
    checkAll(open(new SegmentStore(good, TINY)));
  }

  @Test
  void aListIsNotGivenUpBeforeEveryShardOfTheNodeHasDoneWithoutIt() {
    for (boolean knowsItsShards : List.of(false, true)) {
      SimulatedDisk disk = good.copy();
      Store store = new SegmentStore(disk, TINY);
      if (knowsItsShards) {
        store.expect(List.of(0, 1, 2));
      }
      try (Store.Replacement copy = store.replace(0)) {
        models.getFirst().copyInto(copy);
        ShardStore copied = copy.commit(models.getFirst().lineage());
        disk.failSome(Set.of(SimulatedDisk.Call.READ), 1);
        store.flush(List.of(copied));
        copied.close();
      }
      disk.heal();

      checkAll(open(store));
      disk.powerCut();
      checkAll(open(new SegmentStore(disk, TINY)));
    }
  }

  @Test
  void aShardThatIsDeletedWhileTheListCannotBeReadStaysEmpty() {
    Store store = new SegmentStore(good, TINY);
    good.failSome(Set.of(SimulatedDisk.Call.READ), 1);
    store.delete(0);
    good.heal();
    SimulatedDisk restarted = good.copy();
    restarted.powerCut();

    for (Store later : List.of(store, new SegmentStore(restarted, TINY))) {
      try (ShardStore deleted = later.open(0)) {
        assertThat(deleted.applied()).isZero();
      }
      models.get(1).checkAll(later.open(1));
      later.delete(0);
      assertThat(later.shards()).containsExactly(1, 2);
    }
  }

  /**
   * A first merge fails at a sync, the process restarts, and the power is cut in the next merge.
   */
  @Test
  void aFirstOwnRunNeverOutlivesItsShardsOwnManifest() {
    for (int trial = 0; trial < 400; trial++) {
      SimulatedDisk disk = good.copy();
      for (boolean isFirst : List.of(true, false)) {
        try (ShardStore shard = new SegmentStore(disk, TINY).open(0)) {
          disk.failSome(isFirst ? Set.of(SimulatedDisk.Call.SYNC) : Set.of(), 2);
          disk.failAfter(isFirst ? Long.MAX_VALUE : trial % 12);
          shard.merge();
        } catch (UncheckedIOException _) {
          // The process dies here.
        }
        disk.heal();
      }
      disk.powerCut();
      models.getFirst().checkAll(new SegmentStore(disk, TINY).open(0));
    }
  }

  @Test
  void aShardThatIsNotOpenKeepsItsSectionsWhileTheOthersAreFlushedAndMerged() {
    Store store = new SegmentStore(good, TINY);
    List<ShardStore> two = List.of(store.open(0), store.open(1));
    store.flush(two);
    two.forEach(ShardStore::merge);
    two.forEach(ShardStore::merge);
    good.powerCut();

    checkAll(open(new SegmentStore(good, TINY)));
  }
}
