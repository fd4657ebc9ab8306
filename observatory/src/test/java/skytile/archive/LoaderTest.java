package skytile.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.alert.Recipe;
import skytile.association.Association;
import skytile.association.KnownObjects;
import skytile.association.Scenes;
import skytile.cluster.Charter;
import skytile.exposure.Band;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Decision;
import skytile.exposure.DecisionHash;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Visit;
import skytile.save.ledger.RowQuery;
import skytile.save.register.RegisterStore;
import skytile.serve.backup.BackupContents;
import skytile.sky.Healpix;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.OpenFiles;
import skytile.world.OpenFilesTest;
import skytile.world.SimulatedDisk;

class LoaderTest {
  private static final Charter CHARTER = new Charter(13, 3, 5, 1);
  private static final List<Integer> ALL = List.of(0, 1, 2, 3, 4);
  private static final long[] WHOLE_SKY = {0, Long.MAX_VALUE};

  private record Loaded(Store store, BackupContents contents, RegisterStore register) {}

  private static Loaded load(
      StarGrid grid, List<Exposure> exposures, List<Integer> shards, boolean voter) {
    SimulatedDisk disk = new SimulatedDisk(1);
    SimulatedDisk register = new SimulatedDisk(3);
    BackupContents contents =
        new Loader(CHARTER, grid, voter, _ -> {})
            .load(
                exposures.stream(),
                List.of(),
                List.of(),
                List.of(new Loader.Target(new SegmentStore(disk), shards)),
                List.of(RegisterStore.open(register)),
                new SegmentStore(new SimulatedDisk(2)));
    register.powerCut();
    disk.powerCut();
    return new Loaded(new SegmentStore(disk), contents, RegisterStore.open(register));
  }

  /** A dense patch where the grid begins, so that decisions hang on each other across tiles. */
  private static List<Exposure> crowded(long firstId) {
    SplittableRandom random = new SplittableRandom(firstId);
    int size = 1500;
    List<Exposure> exposures = new ArrayList<>();
    for (long id = firstId; id < firstId + 6; id++) {
      float[] flux = new float[size];
      Arrays.fill(flux, 9);
      double[] ra = random.doubles(size, 44.95, 45.05).toArray();
      double[] dec = random.doubles(size, -0.01, 0.09).toArray();
      int[] keys = IntStream.range(0, size).toArray();
      exposures.add(new Exposure(id, 61_000, Band.G, keys, ra, dec, flux, flux, keys));
    }
    return exposures;
  }

  private static String content(Store store, int shard) {
    try (ShardStore open = store.open(shard)) {
      long[] ids = open.anchors(WHOLE_SKY, Integer.MAX_VALUE);
      List<Visit> visits = open.visits(0, Long.MAX_VALUE, Integer.MAX_VALUE);
      return List.of(
              open.applied(),
              ids.length,
              Arrays.hashCode(ids),
              Arrays.hashCode(open.lightCurves(ids).bytes()),
              visits.stream().map(visit -> Arrays.hashCode(visit.objectIds())).toList(),
              visits.stream().map(visit -> Arrays.hashCode(visit.keys())).toList())
          .toString();
    }
  }

  @Test
  void theObjectsAreThoseOfTheRuleAppliedToTheWholeCatalog() {
    KnownObjects catalog = KnownObjects.NONE;
    for (Exposure exposure : crowded(1)) {
      Decision decided =
          Association.prepare(exposure, CHARTER.matchRadiusArcsec(), Recipe.NEWEST).decide(catalog);
      catalog = KnownObjects.sum(List.of(catalog, KnownObjects.addedBy(exposure, decided)));
    }
    List<KnownObjects> loaded =
        ALL.stream()
            .map(shard -> load(StarGrid.NONE, crowded(1), List.of(shard), true).store().open(shard))
            .map(shard -> shard.objects(WHOLE_SKY, shard.applied()))
            .toList();
    assertThat(catalog.size()).isBetween(2000, 8800);
    assertThat(KnownObjects.sum(loaded)).usingRecursiveComparison().isEqualTo(catalog);
  }

  @Test
  void aNodesShareOfAGridIsWhatDecidingAllItsDetectionsGives() {
    StarGrid grid = new StarGrid((1 << 20) + 777, 0);
    List<Exposure> asDetections =
        Stream.concat(
                Stream.of(1, 2).map(id -> grid.exposure(id, CHARTER, _ -> true)),
                crowded(3).stream())
            .toList();
    Loaded decided = load(StarGrid.NONE, asDetections, ALL, true);
    Loaded voter = load(grid, crowded(3), List.of(0, 3), true);
    Loaded other = load(grid, crowded(3), List.of(4), false);

    assertThat(voter.store().shards()).containsExactly(0, 3);
    assertThat(content(voter.store(), 0)).isEqualTo(content(decided.store(), 0));
    assertThat(content(voter.store(), 3)).isEqualTo(content(decided.store(), 3));
    assertThat(content(other.store(), 4)).isEqualTo(content(decided.store(), 4));
    assertThat(voter.contents()).isEqualTo(decided.contents());
    assertThat(voter.register().end()).isEqualTo(decided.contents().lineage());
    List<ExposureRecord> fromLastOfGrid =
        decided.register().exposures(RowQuery.between(1, 8, 8)).stream()
            .map(DecidedExposure::exposure)
            .toList();
    assertThat(other.contents())
        .usingRecursiveComparison()
        .ignoringFields("register.premises") // a node that was spared the grid cannot know its past
        .isEqualTo(BackupContents.empty(CHARTER).sparing(2, fromLastOfGrid));
  }

  @Test
  void aLoadHoldsFewerFilesOpenThanItHasShards(@TempDir Path shardsFolder) throws IOException {
    Charter many = new Charter(13, 3, 128, 1);
    StarGrid grid = new StarGrid(50_000, 0);
    Exposure stars = grid.exposure(1, many, _ -> true);
    Disk disk = new FolderDisk(shardsFolder, new OpenFiles(() -> 32));
    Loader.Target node =
        new Loader.Target(
            new SegmentStore(disk), IntStream.range(0, many.shards()).boxed().toList());
    try (LoadedShards shards =
        new LoadedShards(many, List.of(node), new SegmentStore(new SimulatedDisk(2)))) {
      shards.append(stars, grid.decision(stars));
      shards.flush();

      assertThat(OpenFilesTest.descriptorsUnder(shardsFolder)).as("open files").isBetween(1L, 32L);
    }
  }

  @Test
  void gridStarsAreTheirOwnObjectsAndOutOfReachOfEachOtherAtPolesEdgesAndCorners() {
    StarGrid grid = new StarGrid(Healpix.cellCount(15), 0);
    Charter fine = new Charter(13, 4, 64, 1);
    for (int id : List.of(1, 342, 683, 1024, 2048, 4097, 8193, 12_288)) {
      Exposure some = grid.exposure(id, fine, shard -> shard == 0);
      long[] ids = grid.decision(some).objectIds();
      Association association = Association.prepare(some, 3, Recipe.NEWEST);
      long[] others =
          Arrays.stream(grid.objectsIn(association.area().ranges()).ids())
              .filter(anchor -> Arrays.binarySearch(ids, anchor) < 0)
              .toArray();
      assertThat(others).isNotEmpty();
      assertThat(DecisionHash.of(some, association.decide(Scenes.seenOnce(others))))
          .as("exposure " + id)
          .isEqualTo(DecisionHash.of(some, grid.decision(some)));
    }
  }
}
