package skytile.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.cluster.Charter;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.RandomColumns;
import skytile.exposure.Visit;
import skytile.save.register.RegisterStore;
import skytile.serve.backup.BackupContents;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.wire.Wire;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.SimulatedDisk;

class ReshardingTest {
  private static final long[] WHOLE_SKY = {0, Long.MAX_VALUE};
  private static final int STARS = 2000;
  private static final int PILED = 3000;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"13, 40, 9, 3", "9, 3, 13, 40", "12, 5, 12, 6", "13, 4, 0, 4"})
  void theNewShardsAreThoseThatLoadingGives(int order, int shards, int newOrder, int newShards) {
    Charter wanted = new Charter(newOrder, 2, newShards, 1);
    Disk backupDisk = new FolderDisk(folder);
    RegisterStore register =
        RegisterStore.open(new FolderDisk(folder.resolve(RegisterStore.FOLDER)));
    Store source = new SegmentStore(backupDisk);
    BackupContents contents = load(new Charter(order, 2, shards, 1), source, List.of(register));
    contents.write(backupDisk);
    // A backup's shards are stamped, and a load's are not.
    for (int shard : source.shards()) {
      try (ShardStore open = source.open(shard)) {
        open.append(List.of(), contents.lineage());
        open.flush();
      }
    }
    Store expected = new SegmentStore(new SimulatedDisk(1));
    load(wanted, expected, List.of());

    SimulatedDisk disk = new SimulatedDisk(2);
    try (Backup backup = new Backup(folder)) {
      Resharding.copy(backup.snapshot(folder), wanted, target(wanted, new SegmentStore(disk)));
    }
    disk.powerCut();

    boolean anyShift = false;
    long extraBytes = 0;
    for (int shard = 0; shard < newShards; shard++) {
      try (ShardStore moved = new SegmentStore(disk).open(shard);
          ShardStore loaded = expected.open(shard)) {
        long[] ids = loaded.anchors(WHOLE_SKY, Integer.MAX_VALUE);
        assertThat(moved.syncedLineage().isStamped()).isTrue();
        assertSame(moved.objects(WHOLE_SKY, moved.applied()), loaded.objects(WHOLE_SKY, 40));
        assertSame(moved.lightCurves(ids), loaded.lightCurves(ids));
        assertSame(visits(moved), visits(loaded));
        anyShift |= moved.lightCurves(ids).matches().shifts().length > 0;
        extraBytes += moved.lightCurves(ids).extras().bytes().length;
      }
    }
    assertThat(anyShift).isTrue();
    assertThat(extraBytes)
        .isPositive()
        .isEqualTo(survey().mapToLong(it -> it.extras().bytes().length).sum());
  }

  private static Visit[] visits(ShardStore shard) {
    return shard.visits(0, 40, Integer.MAX_VALUE).toArray(Visit[]::new);
  }

  private static void assertSame(Object moved, Object loaded) {
    assertThat(Wire.encode(moved.getClass(), moved))
        .isEqualTo(Wire.encode(loaded.getClass(), loaded));
  }

  private static List<Loader.Target> target(Charter charter, Store store) {
    return List.of(new Loader.Target(store, IntStream.range(0, charter.shards()).boxed().toList()));
  }

  private static BackupContents load(Charter charter, Store store, List<RegisterStore> registers) {
    return new Loader(charter, StarGrid.NONE, true, _ -> {})
        .load(
            survey(),
            List.of(),
            List.of(),
            target(charter, store),
            registers,
            new SegmentStore(new SimulatedDisk(3)));
  }

  private static Stream<Exposure> survey() {
    RandomColumns columns = new RandomColumns(2);
    return LongStream.rangeClosed(1, 40).mapToObj(id -> columns.next(exposure(id)));
  }

  /** Stars on chip 0, which is sometimes off, and on chip 1 one curve that outgrows a page. */
  private static Exposure exposure(long id) {
    int size = id == 7 ? 0 : STARS + PILED;
    SplittableRandom sky = new SplittableRandom(1);
    SplittableRandom noise = new SplittableRandom(id);
    Exposure exposure = Exposure.blank(id, 61_000.0 + id, Band.R, size);
    for (int row = 0; row < size; row++) {
      boolean isStar = row < STARS;
      double offDeg = (id % 3 == 0 ? 1.2 : 0) / 3600 + noise.nextGaussian(0, 0.05 / 3600);
      exposure.keys()[row] = isStar ? row : (1 << 20) + row;
      exposure.ra()[row] = isStar ? sky.nextDouble(44.7, 45.3) + offDeg : 46;
      exposure.dec()[row] = isStar ? sky.nextDouble(-0.3, 0.3) : 0;
      exposure.flux()[row] = noise.nextFloat();
    }
    return exposure;
  }
}
