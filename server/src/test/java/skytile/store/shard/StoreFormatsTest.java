package skytile.store.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import skytile.exposure.RandomColumns;
import skytile.store.CorruptData;
import skytile.store.Region;
import skytile.store.block.CurveBlock;
import skytile.store.write.Tuning;
import skytile.world.Disk;
import skytile.world.SimulatedDisk;

class StoreFormatsTest {
  private static final Tuning TINY = new Tuning(4, 2, 600, 3, 1500, 3);

  @Test
  void format1IsReadAndMigratesWhileExposuresFlowWhereverThePowerFails() {
    migrateWhereverThePowerFails(
        TINY,
        disk -> {
          ModelShard model = new ModelShard(new SplittableRandom(1), 25);
          Format1Shard.write(disk, Stream.generate(() -> model.next(30, true)).limit(4).toList());
          return model;
        });
  }

  @Test
  void soIsFormat2() {
    migrateWhereverThePowerFails(new Tuning(70, 2, 9000, 24, 20_000, 3), StoreFormatsTest::format2);
  }

  @Test
  void aTakerOfRelease4GetsOldRunsAsTheyAreAndNewOnesAsPages() {
    SimulatedDisk disk = new SimulatedDisk(1);
    ModelShard model = format2(disk);
    try (ShardStore shard = new SegmentStore(disk).open(0)) {
      Offer old = offer(shard);
      assertThat(old.forRelease4()).isEqualTo(old);
      assertThat(old.lots().getFirst().runs()).hasSizeGreaterThan(2);

      shard.append(List.of(model.next(9)), model.lineage());
      Offer.Lot lot = offer(shard).forRelease4().lots().getFirst();
      assertThat(lot.runs()).isEmpty();
      assertThat(lot.paged()).containsExactly(Region.ofExposures(0, model.position()));
    }
  }

  private static Offer offer(ShardStore shard) {
    Offering offering = new Offering(0, shard.applied());
    offering.add(shard);
    return offering.finish();
  }

  /**
   * The writer of release 4.1 stored these slices once, in levels of 40, 4 and 1. The last is a
   * section.
   */
  private static ModelShard format2(Disk disk) {
    ModelShard model =
        new ModelShard(new SplittableRandom(2), 90).with(new RandomColumns(2).declare(2));
    IntStream.range(0, 45).forEach(_ -> model.next(36));
    try (var zip =
        new ZipInputStream(StoreFormatsTest.class.getResourceAsStream("runs-format-2.zip"))) {
      for (ZipEntry file = zip.getNextEntry(); file != null; file = zip.getNextEntry()) {
        disk.write(file.getName(), zip.readAllBytes());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return model;
  }

  /** Each trial lets one more step reach the disk, until the migration gets through. */
  private static void migrateWhereverThePowerFails(
      Tuning tuning, Function<SimulatedDisk, ModelShard> old) {
    int steps = 0;
    for (boolean migrated = false; !migrated; steps++) {
      SimulatedDisk disk = new SimulatedDisk(steps);
      ModelShard model = old.apply(disk);
      try (ShardStore shard = new SegmentStore(disk, tuning).open(0)) {
        model.checkAll(shard);
        disk.failAfter(steps);
        for (int step = 0; shard.merge(); step++) {
          if (step < 3) {
            shard.append(List.of(model.next(9)), model.lineage());
            shard.flush();
          }
          model.checkSome(shard);
        }
        migrated = true;
      } catch (UncheckedIOException _) {
        // The power fails here.
      }
      disk.heal();
      disk.powerCut();
      try (ShardStore shard = new SegmentStore(disk, tuning).open(0)) {
        model.rollBackTo(shard.applied());
        do {
          model.checkAll(shard);
        } while (shard.merge());
      }
      assertThat(disk.list().stream().filter(name -> name.endsWith(".run")))
          .allMatch(name -> disk.read(name).orElseThrow()[6] == '3');
    }
    assertThat(steps).isGreaterThan(30);
  }

  @Test
  void aFlippedBitInFormat1IsNeverMigratedAndHasNoPatch() {
    SimulatedDisk disk = new SimulatedDisk(1);
    Format1Shard.write(disk, List.of(new ModelShard(new SplittableRandom(1), 9).next(9, true)));
    disk.flipBit(disk.list().getFirst(), 8 * 20);
    try (ShardStore shard = new SegmentStore(disk).open(0)) {
      assertThatThrownBy(shard::merge).isInstanceOf(CorruptData.class);
      assertThat(shard.damage()).isEmpty();
    }
  }

  @Test
  void aRunWithAnUnknownColumnIsRefusedSinceAMergeWouldLoseIt() {
    List<CurveBlock.Column> columns = new ArrayList<>(CurveBlock.COLUMNS);
    CurveBlock.checkKnown(columns, "a run");
    columns.add(new CurveBlock.Column("retracted", 1, false));
    assertThatThrownBy(() -> CurveBlock.checkKnown(columns, "a run"))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("retracted");
  }
}
