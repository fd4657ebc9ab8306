package skytile.store.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.exposure.Extras;
import skytile.exposure.RandomColumns;
import skytile.exposure.Slice;
import skytile.store.CorruptData;
import skytile.store.UnreadableData;
import skytile.store.layer.PackedRun;
import skytile.store.layer.Run;
import skytile.store.write.Tuning;
import skytile.wire.Checksum;
import skytile.world.SimulatedDisk;
import skytile.world.Unavailable;

class StoreDamageTest {
  private static final Tuning TINY = new Tuning(3, 2, 1000, 2, 1 << 20, 3);
  private static final String MANIFEST = "shard-0001.manifest";

  private final SimulatedDisk good = new SimulatedDisk(1);
  private final ModelShard model = new ModelShard(new SplittableRandom(1), 20);

  StoreDamageTest() {
    try (ShardStore shard = open(good)) {
      for (int run = 0; run < 2; run++) {
        shard.append(List.of(model.next(12), model.next(3)), model.lineage());
        shard.flush();
      }
    }
  }

  private static ShardStore open(SimulatedDisk disk) {
    return new SegmentStore(disk, TINY).open(1);
  }

  @Test
  void aFlippedBitInAnyByteIsNeverReturnedOrMergedAndTheScrubFindsIt() {
    for (String name : good.list()) {
      for (int at = 0; at < good.read(name).orElseThrow().length; at++) {
        long bit = 8L * at + at % 8;
        checkNoticed(disk -> disk.flipBit(name, bit));
      }
    }
  }

  @Test
  void theSameHoldsForEveryByteOfARunWithExtras() {
    List<String> earlier = good.list();
    model.with(new RandomColumns(3).declare(4));
    try (ShardStore shard = open(good)) {
      shard.append(List.of(model.next(9), model.next(9), model.next(3)), model.lineage());
      shard.flush();
      Extras extras = shard.lightCurves(model.allIds()).extras();
      assertThat(IntStream.range(0, extras.ends().length))
          .anyMatch(row -> extras.historyEnd(row) > extras.start(row))
          .anyMatch(row -> extras.historyEnd(row) < extras.end(row));
    }
    for (String name : good.list().stream().filter(it -> !earlier.contains(it)).toList()) {
      for (int at = 0; at < good.read(name).orElseThrow().length; at++) {
        long bit = 8L * at + at % 8;
        checkNoticed(disk -> disk.flipBit(name, bit));
      }
    }
  }

  @Test
  void aMissingShortenedOrSwappedFileIsNoticed() {
    for (String name : good.list()) {
      byte[] bytes = good.read(name).orElseThrow();
      checkNoticed(disk -> disk.delete(name));
      for (int length : List.of(0, 1, bytes.length / 2, bytes.length - 1, bytes.length + 1)) {
        checkNoticed(disk -> disk.write(name, Arrays.copyOf(bytes, length)));
      }
      for (String other : good.list()) {
        if (!other.equals(name)) {
          checkNoticed(disk -> disk.write(other, bytes));
        }
      }
    }
  }

  private void checkNoticed(Consumer<SimulatedDisk> damage) {
    SimulatedDisk disk = good.copy();
    try (ShardStore shard = open(disk)) {
      damage.accept(disk);
      assertThatThrownBy(() -> scrubInSmallSteps(shard)).isInstanceOf(CorruptData.class);
    }
    List<String> files = disk.list();
    for (Consumer<ShardStore> use :
        List.<Consumer<ShardStore>>of(model::checkAll, StoreDamageTest::mergeAll)) {
      assertThatThrownBy(
              () -> {
                try (ShardStore shard = open(disk)) {
                  use.accept(shard);
                }
              })
          .isInstanceOf(CorruptData.class);
    }
    assertThat(disk.list()).as("a damaged shard's files stay").isEqualTo(files);
    assertThat(disk.openFiles()).isZero();
  }

  private static void scrubInSmallSteps(ShardStore shard) {
    for (int step = 0; step < 30; step++) {
      shard.scrub(150);
    }
  }

  private static void mergeAll(ShardStore shard) {
    for (boolean due = true; due; ) {
      due = shard.merge();
    }
  }

  @Test
  void theScrubComesBackToOldRunsWhileNewOnesOutpaceIt() {
    ShardStore shard = open(good);
    Runnable grow =
        () -> {
          for (int step = 0; step < 40; step++) {
            shard.append(List.of(model.next(12)), model.lineage());
            shard.flush();
            shard.scrub(400);
          }
        };
    shard.scrub(400);
    good.flipBit(good.list().getFirst(), 8L * Run.header(PackedRun.FORMAT).length);
    assertThatThrownBy(grow::run).isInstanceOf(CorruptData.class);
  }

  @Test
  void aReplacementRepairsAShardThatCannotBeOpened() {
    for (String name : good.list()) {
      SimulatedDisk disk = good.copy();
      disk.delete(name);
      Store store = new SegmentStore(disk, TINY);
      assertThatThrownBy(() -> store.open(1)).isInstanceOf(CorruptData.class);
      try (Store.Replacement replacement = store.replace(1)) {
        model.copyInto(replacement);
        replacement.commit(model.lineage()).close();
      }
      disk.powerCut();
      model.checkAll(open(disk));
      assertThat(disk.list()).hasSize(2);
    }
  }

  @Test
  void deletingAShardNeedsNoRoomAndLeavesTheOthers() {
    Store store = new SegmentStore(good, TINY);
    try (ShardStore other = store.open(11)) {
      other.append(List.of(), ModelShard.at(5));
      other.flush();
    }
    good.fillUp(0);
    store.delete(1);
    assertThat(store.shards()).containsExactly(11);
    assertThat(store.open(1).applied()).isZero();
    assertThat(store.open(11).applied()).isEqualTo(5);
  }

  @Test
  void aFailedReadIsNotDamageAndCanBeTriedAgain() {
    try (ShardStore shard = open(good)) {
      good.failSome(Set.of(SimulatedDisk.Call.READ), 1);
      UnreadableData error =
          catchThrowableOfType(UnreadableData.class, () -> model.checkAll(shard));
      assertThatThrownBy(error::readAgain).isInstanceOf(UncheckedIOException.class);
      assertThatThrownBy(() -> open(good)).isInstanceOf(UncheckedIOException.class);
      good.heal();
      error.readAgain();
      model.checkAll(shard);
    }
  }

  /** A merge's manifest fails to sync, the process restarts, and then the power is cut. */
  @Test
  void aManifestWhoseSyncFailedIsWrittenAgainBeforeAnythingRestsOnIt() {
    for (int trial = 0; trial < 200; trial++) {
      SimulatedDisk disk = good.copy();
      try (ShardStore shard = open(disk)) {
        disk.failSome(Set.of(SimulatedDisk.Call.SYNC), 4);
        mergeAll(shard);
      } catch (UncheckedIOException _) {
        // Whichever sync failed, the process now dies.
      }
      disk.heal();
      try (ShardStore restarted = open(disk)) {
        assertThat(restarted.hasWrittenManifest()).isFalse();
        if (trial % 2 == 0) {
          restarted.flush();
        }
      }
      disk.powerCut();
      model.checkAll(open(disk));
    }
  }

  @Test
  void aNewerFormatIsRefusedWithoutBeingTakenForDamage() {
    ByteBuffer manifest = ByteBuffer.wrap(good.read(MANIFEST).orElseThrow()).putInt(0, 4);
    int end = manifest.limit() - 4;
    good.write(MANIFEST, manifest.putInt(end, Checksum.of(manifest.array(), 0, end)).array());
    assertThatThrownBy(() -> open(good))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("format 4");
  }

  @Test
  void aRepeatedSliceIsRefusedAndAClosedShardIsUnavailable() {
    ShardStore shard = open(good);
    Slice slice = model.next(4);
    shard.append(List.of(slice), model.lineage());
    assertThatThrownBy(() -> shard.append(List.of(slice), model.lineage()))
        .isInstanceOf(IllegalStateException.class);
    model.checkAll(shard);
    shard.close();
    assertThatThrownBy(() -> shard.lightCurves(model.allIds())).isInstanceOf(Unavailable.class);
    assertThatThrownBy(shard::flush).isInstanceOf(Unavailable.class);
  }
}
