package skytile.store.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.ExtraCells;
import skytile.exposure.RandomColumns;
import skytile.exposure.Slice;
import skytile.store.CorruptData;
import skytile.store.Region;
import skytile.store.read.Layers;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardPages;
import skytile.store.write.Tuning;
import skytile.wire.Wire;
import skytile.world.SimulatedDisk;

/** Copying one run, the missing exposures, or a whole shard, from a replica with other files. */
class StoreCopyTest {
  private static final Tuning SMALL = new Tuning(4, 2, 2000, 3, 3000, 3);

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final ShardStore peer = new SegmentStore(new SimulatedDisk(2)).open(0);
  private ModelShard model = new ModelShard(new SplittableRandom(1), 60);
  private long copiedDetections;

  private void append(int detections, ShardStore... others) {
    List<Slice> slice = List.of(model.next(detections));
    peer.append(slice, model.lineage());
    for (ShardStore other : others) {
      other.append(slice, model.lineage());
      other.flush();
    }
  }

  private ShardStore copy(Store.Replacement into) {
    ShardCopy.Source source =
        new ShardCopy.Source() {
          @Override
          public CompletableFuture<ShardPages.CurvePage> curves(ShardPages.CopyCurves request) {
            ShardPages.CurvePage page = ShardPages.curves(peer, request);
            copiedDetections += page.curves().matches().size();
            byte[] sent = Wire.encode(ShardPages.CurvePage.class, page);
            return CompletableFuture.completedFuture(Wire.decode(ShardPages.CurvePage.class, sent));
          }

          @Override
          public CompletableFuture<ShardPages.VisitPage> visits(ShardPages.CopyVisits request) {
            return CompletableFuture.completedFuture(ShardPages.visits(peer, request));
          }
        };
    try (into) {
      ShardCopy.run(source, Runnable::run, 0, model.position(), into).join();
      return into.commit(model.lineage());
    }
  }

  private static List<String> runs(SimulatedDisk disk) {
    return disk.list().stream().filter(name -> name.endsWith(".run")).toList();
  }

  @Test
  void aFlippedBitInAnyRunIsMendedByCopyingThatRunEvenDuringAMerge() {
    try (ShardStore shard = new SegmentStore(disk, SMALL).open(0)) {
      for (int visit = 0; visit < 9; visit++) {
        append(150, shard);
        for (boolean due = visit < 7; due; ) {
          due = shard.merge();
        }
      }
    }
    assertThat(runs(disk)).hasSizeGreaterThan(12);
    for (String run : runs(disk)) {
      SimulatedDisk damaged = disk.copy();
      copiedDetections = 0;
      try (ShardStore shard = new SegmentStore(damaged, SMALL).open(0)) {
        assertThat(shard.merge()).isTrue();
        damaged.flipBit(run, 8 * 12);
        assertThatThrownBy(() -> shard.scrub(1 << 20)).isInstanceOf(CorruptData.class);
        copy(shard.patch(shard.damage().orElseThrow()));
        assertThat(shard.damage()).isEmpty();
        assertThat(copiedDetections).isLessThan(150);
        assertThat(runs(disk))
            .filteredOn(name -> !runs(damaged).contains(name))
            .containsExactly(run);
        while (shard.merge()) {
          model.checkSome(shard);
        }
      }
      assertThat(damaged.openFiles()).isZero();
      damaged.powerCut();
      model.checkAll(new SegmentStore(damaged).open(0));
    }
  }

  @Test
  void aReplicaThatWasAwayCopiesOnlyWhatItMissed() {
    try (ShardStore shard = new SegmentStore(disk, SMALL).open(0)) {
      append(200, shard);
      List<Slice> unflushed = List.of(model.next(20));
      List.of(peer, shard).forEach(store -> store.append(unflushed, model.lineage()));
      append(70);
      append(30);
      copy(shard.patch(Region.ofExposures(shard.applied(), model.position())));
      assertThat(copiedDetections).isEqualTo(100);
      assertThat(shard.syncedLineage()).isEqualTo(model.lineage());
      append(5, shard);
      model.checkAll(shard);
    }
    disk.powerCut();
    model.checkAll(new SegmentStore(disk).open(0));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aSurveysOwnColumnsSurviveAMoveAGapAndARepair(long seed) {
    model.with(new RandomColumns(seed).declare(2));
    for (int visit = 0; visit < 6; visit++) {
      append(100);
      peer.flush();
    }
    try (ShardStore shard = copy(new SegmentStore(disk, SMALL).replace(0))) {
      model.checkAll(shard);
      for (int visit = 0; visit < 6; visit++) {
        append(50);
      }
      copy(shard.patch(Region.ofExposures(shard.applied(), model.position())));
      model.checkAll(shard);

      disk.flipBit(runs(disk).getFirst(), 8 * 12);
      assertThatThrownBy(() -> shard.scrub(1 << 24)).isInstanceOf(CorruptData.class);
      copy(shard.patch(shard.damage().orElseThrow()));
      while (shard.merge()) {
        model.checkSome(shard);
      }
      model.checkAll(shard);
    }
  }

  @Test
  void aCurveWhoseExtrasFillManyPagesIsCopiedInParts() {
    model = new ModelShard(new SplittableRandom(1), 1).with(new RandomColumns(1).declare(128));
    for (int visit = 0; visit < 8; visit++) {
      append(4000);
      peer.flush();
    }
    ShardStore shard = copy(new SegmentStore(disk).replace(0));
    model.checkAll(shard);
    assertThat(shard.lightCurves(new long[] {0}).size()).isGreaterThan(2 * Layers.PAGE_BYTES);
    assertThat(model.checkPages(shard, Region.ofExposures(0, model.position())))
        .isLessThan(
            Layers.PAGE_BYTES + 2 * Tuning.DEFAULT.blockDetections() * ExtraCells.MAX_ROW_BYTES);
  }

  /** No try is long enough for the whole shard, and the power fails after each. */
  @Test
  void aCopyThatIsCutShortAgainAndAgainGetsThrough() {
    for (int visit = 0; visit < 10; visit++) {
      append(200);
    }
    int tries = 0;
    for (boolean done = false; !done; tries++) {
      assertThat(tries).isLessThan(60);
      Store store = new SegmentStore(disk, SMALL);
      try (ShardStore old = store.open(0)) {
        done = old.applied() > 0;
      }
      disk.failAfter(10 + tries % 17);
      try {
        if (!done) {
          copy(store.resume(0, model.lineage())).close();
        }
      } catch (UncheckedIOException | CompletionException _) {
        // The power fails here.
      }
      disk.heal();
      disk.powerCut();
    }
    assertThat(tries).isGreaterThan(8);
    Store store = new SegmentStore(disk);
    ShardStore shard = store.open(0);
    model.checkAll(shard);
    shard.flush();
    assertThat(store.unfinished(0)).isEmpty();
    assertThat(runs(disk).stream().mapToLong(run -> disk.read(run).orElseThrow().length).sum())
        .isEqualTo(shard.diskBytes());
  }

  @Test
  void aCopyStartsAfreshAsOfAnotherPositionOrWithARunMissing() {
    append(900);
    Store store = new SegmentStore(disk, SMALL);
    for (boolean movesOn : List.of(true, false)) {
      disk.failAfter(25);
      assertThatThrownBy(() -> copy(store.resume(0, model.lineage())))
          .hasCauseInstanceOf(UncheckedIOException.class);
      disk.heal();
      assertThat(store.unfinished(0)).contains(model.lineage());
      if (movesOn) {
        append(50);
      } else {
        disk.delete(runs(disk).getFirst());
      }
      try (ShardStore shard = copy(store.resume(0, model.lineage()))) {
        model.checkAll(shard);
      }
      store.delete(0);
    }
  }

  @Test
  void aCurveOfManyPagesIsMergedAndCopiedInPartsAndItsStartIsReadAlone() {
    model = new ModelShard(new SplittableRandom(1), 1);
    for (int visit = 0; visit < 12; visit++) {
      append(20_000);
      peer.flush();
      for (boolean due = true; due; ) {
        due = peer.merge();
      }
    }
    ShardStore shard = copy(new SegmentStore(disk).replace(0));
    model.checkAll(shard);
    int longest = model.checkPages(shard, Region.ofExposures(0, model.position()));
    assertThat(longest).isLessThan(Layers.PAGE_BYTES * 101 / 100);

    long first = shard.visits(1, Long.MAX_VALUE, 1).getFirst().exposureId();
    long before = disk.readBytes();
    assertThat(shard.lightCurves(new long[] {0}, first).matches().size()).isEqualTo(20_000);
    assertThat(disk.readBytes() - before).isLessThan(20_000 * 50);
  }
}
