package skytile.store.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.store.CorruptData;
import skytile.store.block.CurveBlock;
import skytile.store.write.Tuning;
import skytile.world.SimulatedDisk;

class StoreFormatsTest {
  private static final Tuning TINY = new Tuning(4, 2, 600, 3, 1500, 3);

  /** Each trial lets one more step reach the disk, until the migration gets through. */
  @Test
  void format1IsReadAndMigratesWhileExposuresFlowWhereverThePowerFails() {
    int steps = 0;
    for (boolean migrated = false; !migrated; steps++) {
      SimulatedDisk disk = new SimulatedDisk(steps);
      ModelShard model = new ModelShard(new SplittableRandom(1), 25);
      Format1Shard.write(disk, Stream.generate(() -> model.next(30, true)).limit(4).toList());
      try (ShardStore shard = new SegmentStore(disk, TINY).open(0)) {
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
      try (ShardStore shard = new SegmentStore(disk, TINY).open(0)) {
        model.rollBackTo(shard.applied());
        do {
          model.checkAll(shard);
        } while (shard.merge());
      }
      assertThat(disk.list().stream().filter(name -> name.endsWith(".run")))
          .allMatch(name -> disk.read(name).orElseThrow()[6] == '2');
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
