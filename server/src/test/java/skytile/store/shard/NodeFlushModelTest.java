package skytile.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.exposure.RandomColumns;
import skytile.store.Pace;
import skytile.store.write.Tuning;
import skytile.world.SimulatedDisk;

/**
 * Random lives of several shards that are flushed together, on a disk that fails, fills up and
 * loses power at any step. Shards are merged, replaced, dropped and deleted in the middle of
 * flushes.
 */
class NodeFlushModelTest {
  @Test
  void eachShardComesBackToNoLessThanItReportedAsSynced() {
    for (long seed = 0; seed < Long.getLong("store.seeds", 300); seed++) {
      try {
        new Life(seed).live();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  @Test
  void aSurveysOwnColumnsSurviveTheSameLivesWhileMoreAreDeclared() {
    for (long seed = 1000; seed < 1030; seed++) {
      try {
        Life life = new Life(seed);
        life.all.forEach(held -> held.model.with(new RandomColumns(life.random.nextLong())));
        life.live();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private static final class Life {
    private final SplittableRandom random;
    private final SimulatedDisk disk;
    private final Tuning tuning;
    private final List<Held> all;
    private Store store;

    Life(long seed) {
      random = new SplittableRandom(seed);
      disk = new SimulatedDisk(seed);
      tuning =
          new Tuning(
              random.nextInt(1, 40), 3, random.nextInt(500, 9000), 8, 20_000, random.nextInt(1, 6));
      store = new SegmentStore(disk, tuning);
      all = IntStream.range(0, 3).mapToObj(Held::new).toList();
    }

    void live() {
      for (int step = 0; step < 120; step++) {
        switch (random.nextInt(24)) {
          case 0 -> disk.failAfter(random.nextInt(16));
          case 1 -> disk.fillUp(random.nextInt(3000));
          case 2 -> disk.failSome(Set.of(SimulatedDisk.Call.SYNC), 4);
          case 3, 4, 5, 6 -> disk.heal();
          case 7, 8 -> restart();
          case 9 -> succeeds(store::scrub);
          case 10, 11, 12, 13, 14 -> flush();
          case 15, 16, 17, 18 -> any().change();
          default -> all.forEach(held -> held.model.appendTo(held.shard, 8));
        }
        all.forEach(Held::report);
      }
      restart();
      all.forEach(held -> held.model.appendTo(held.shard, 8));
      all.forEach(held -> held.shard.append(List.of(held.model.next(3)), held.model.lineage()));
      store.flush(shards(all));
      for (Held held : all) {
        while (held.shard.merge()) {
          held.report();
        }
        held.model.checkAll(held.shard);
      }
      assertThat(disk.list())
          .as("no flush file is left over")
          .noneMatch(it -> it.endsWith(".runs"));
      assertThat(disk.list()).filteredOn(it -> it.contains(".list")).hasSize(2);
      restart();
    }

    private Held any() {
      return all.get(random.nextInt(all.size()));
    }

    private static List<ShardStore> shards(List<Held> some) {
      return some.stream().map(held -> held.shard).toList();
    }

    private void flush() {
      List<Held> some = all.stream().filter(_ -> random.nextInt(4) > 0).toList();
      boolean isDisturbed = random.nextInt(3) == 0;
      Runnable meanwhile = isDisturbed ? () -> any().change() : () -> {};
      int[] done = {0};
      succeeds(
          () -> done[0] = store.flush(shards(some), meanwhile, _ -> random.nextInt(3) * 2000L));
      if (!isDisturbed) {
        assertThat(shards(some.subList(0, done[0]))).allMatch(ShardStore::isFlushed);
      }
    }

    private void restart() {
      disk.failAfter(0); // nothing that closing does may reach the disk, as in a real crash
      all.forEach(held -> held.shard.close());
      assertThat(disk.openFiles()).isZero();
      disk.heal();
      if (random.nextBoolean()) {
        disk.powerCut();
      }
      store = new SegmentStore(disk, tuning);
      all.forEach(Held::open);
    }

    /** One shard, and what it should hold. */
    private final class Held {
      final int number;
      final ModelShard model = new ModelShard(random, 12);
      ShardStore shard;

      /** The least that it may come back to. */
      long promised;

      Held(int number) {
        this.number = number;
        shard = store.open(number);
      }

      void report() {
        promised = shard.hasWrittenManifest() ? shard.synced() : promised;
      }

      void open() {
        shard = store.open(number);
        assertThat(shard.synced()).isBetween(promised, model.end());
        model.rewindTo(shard.synced());
        assertThat(shard.syncedLineage()).isEqualTo(model.lineage());
        assertThat(shard.damage()).isEmpty();
        model.checkAll(shard);
      }

      void change() {
        switch (random.nextInt(12)) {
          case 0 -> succeeds(shard::flush);
          case 1 -> drop();
          case 2 -> replace();
          case 3 -> delete();
          case 4 -> model.checkSome(shard);
          case 5 -> model.appendTo(shard, 8);
          case 6 -> shard.scrub(5000);
          default -> succeeds(() -> shard.merge(List.of(Pace.values()).get(random.nextInt(3))));
        }
        report();
      }

      private void drop() {
        shard = shard.dropUnflushed();
        model.rewindTo(shard.synced());
      }

      private void replace() {
        try (Store.Replacement replacement = store.replace(number)) {
          model.copyInto(replacement);
          shard.close();
          if (!succeeds(() -> shard = replacement.commit(model.lineage()))) {
            disk.heal();
            open();
          }
        } catch (UncheckedIOException _) {
          // The copy failed before it took the shard's place.
        }
      }

      /** It comes back with another history, so any section that revived would show. */
      private void delete() {
        shard.close();
        disk.heal();
        store.delete(number);
        model.forget();
        promised = 0;
        open();
      }
    }

    private static boolean succeeds(Runnable call) {
      try {
        call.run();
        return true;
      } catch (UncheckedIOException _) {
        return false;
      }
    }
  }
}
