package skytile.store.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import skytile.exposure.RandomColumns;
import skytile.exposure.Slice;
import skytile.store.write.Tuning;
import skytile.world.SimulatedDisk;
import skytile.world.Unavailable;

/** Random lives of a shard, on a disk that fails, fills up and loses power at any step. */
class StoreModelTest {
  private static final int SHARD = 7;

  @Test
  void aShardHoldsWhatWasAppendedAndComesBackToASyncedPosition() {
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
    for (long seed = 1000; seed < 1000 + Long.getLong("store.seeds", 300) / 4; seed++) {
      try {
        Life life = new Life(seed);
        life.model.with(new RandomColumns(seed));
        life.live();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  /** Leaves of several words, in which single, short and long pieces take turns. */
  @Test
  void junkAndLongCurvesSurviveTheSameLivesInOneLeaf() {
    for (long seed = 2000; seed < 2000 + Long.getLong("store.seeds", 300) / 10; seed++) {
      try {
        Life life = new Life(seed, 300, 60, 600);
        life.model.skewed();
        if (seed % 3 == 0) {
          life.model.with(new RandomColumns(seed));
        }
        life.live();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  @Test
  void droppingWhatIsUnflushedLeavesTheSyncedPartAndTheShardGoesOn() {
    for (long seed = 0; seed < 40; seed++) {
      Life life = new Life(seed);
      for (int round = 0; round < 12; round++) {
        life.dropUnflushed();
      }
      life.live();
    }
  }

  /** The process dies at each step of a first flush, and the power fails at each of the next. */
  @Test
  void aFirstManifestThatWasRenamedButNotSyncedIsNotReliedOn() {
    for (int trial = 0; trial < 12 * 12 * 20; trial++) {
      SimulatedDisk disk = new SimulatedDisk(trial);
      Slice slice = new ModelShard(new SplittableRandom(1), 3).next(2);
      for (int steps : List.of(trial % 12, trial / 12 % 12)) {
        try (ShardStore shard = new SegmentStore(disk).open(SHARD)) {
          shard.append(shard.applied() == 0 ? List.of(slice) : List.of(), ModelShard.at(9));
          disk.failAfter(steps);
          Life.succeeds(shard::flush);
        }
        disk.heal();
      }
      disk.powerCut();
      assertThat(new SegmentStore(disk).open(SHARD).synced()).isIn(0L, 9L);
    }
  }

  private static final class Life {
    private final SplittableRandom random;
    private final SimulatedDisk disk;
    private final Tuning tuning;
    private final ModelShard model;
    private Store store;
    private ShardStore shard;

    Life(long seed) {
      this(seed, 40, 20, 150);
    }

    Life(long seed, int leafEntries, int blockDetections, int objects) {
      random = new SplittableRandom(seed);
      disk = new SimulatedDisk(seed);
      tuning =
          new Tuning(
              random.nextInt(1, leafEntries),
              random.nextInt(1, 5),
              random.nextInt(100, 9000),
              random.nextInt(1, blockDetections),
              random.nextInt(500, 40_000),
              3);
      model = new ModelShard(random, random.nextInt(1, objects));
      store = new SegmentStore(disk, tuning);
      shard = store.open(SHARD);
    }

    void live() {
      for (int step = 0; step < 150; step++) {
        switch (random.nextInt(24)) {
          case 0 -> disk.failAfter(random.nextInt(12));
          case 1 -> disk.fillUp(random.nextInt(3000));
          case 2, 3, 4 -> disk.heal();
          case 5 -> restart(shard.synced());
          case 6 -> replace();
          case 7, 8 -> model.checkSome(shard);
          case 9, 10, 11, 12 -> flush();
          case 13, 14, 15, 16 -> succeeds(shard::merge);
          case 17 -> shard.scrub(random.nextInt(5000));
          default -> model.appendTo(shard, 20);
        }
      }
      disk.heal();
      model.appendTo(shard, 20);
      shard.flush();
      while (shard.merge()) {
        assertThat(shard.synced()).isEqualTo(model.position());
      }
      model.checkAll(shard);
      restart(model.position());
      long runBytes =
          disk.list().stream()
              .filter(name -> name.endsWith(".run"))
              .mapToLong(name -> disk.read(name).orElseThrow().length)
              .sum();
      assertThat(runBytes).as("no file is left over").isEqualTo(shard.diskBytes());
      shard.close();
      assertThat(disk.openFiles()).isZero();
    }

    private void flush() {
      long before = shard.synced();
      if (succeeds(shard::flush)) {
        assertThat(shard.synced()).isEqualTo(model.position());
        assertThat(shard.unflushedBytes()).isZero();
      } else {
        assertThat(shard.synced()).isEqualTo(before);
        if (random.nextBoolean()) {
          restart(before);
        }
      }
    }

    /** A merge is often under way. */
    void dropUnflushed() {
      model.appendTo(shard, 20);
      flushBeside();
      shard.merge();
      model.appendTo(shard, 20);
      long synced = shard.synced();
      ShardStore old = shard;
      shard = old.dropUnflushed();
      assertThatThrownBy(old::applied).isInstanceOf(Unavailable.class);
      old.close();
      model.rollBackTo(synced);
      assertThat(shard.appliedLineage()).isEqualTo(model.lineage());
      assertThat(shard.unflushedBytes()).isZero();
      model.checkAll(shard);
    }

    private void replace() {
      long before = shard.synced();
      boolean commits = random.nextBoolean();
      boolean replaced =
          succeeds(
              () -> {
                try (Store.Replacement replacement = store.replace(SHARD)) {
                  model.copyInto(replacement);
                  flushBeside();
                  if (commits) {
                    shard.close();
                    shard = replacement.commit(model.lineage());
                  }
                }
              });
      if (commits && !replaced) {
        restart(before);
      } else if (commits) {
        assertThat(shard.synced()).isEqualTo(model.position());
      }
    }

    private void flushBeside() {
      if (random.nextBoolean()) {
        shard.flush();
      }
    }

    private void restart(long synced) {
      // Nothing that closing does may reach the disk, as in a real crash.
      disk.failAfter(0);
      shard.close();
      assertThat(disk.openFiles()).isZero();
      disk.heal();
      if (random.nextBoolean()) {
        disk.powerCut();
      }
      store = new SegmentStore(disk, tuning);
      shard = store.open(SHARD);
      assertThat(shard.synced()).isBetween(synced, model.position());
      model.rollBackTo(shard.synced());
      assertThat(shard.syncedLineage()).isEqualTo(model.lineage());
      model.checkAll(shard);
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
