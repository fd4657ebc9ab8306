package skytile.store.migration.proof;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cluster.Charter;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.store.CurvePosition;
import skytile.store.Region;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.verify.Release1Survey;
import skytile.world.SimulatedDisk;

class MigrationTest {
  private static final Charter CHARTER = new Charter(13, 2, 3, 1);

  /** Three batches. */
  private static final int LONG_SURVEY = 2500;

  private final SimulatedDisk scratch = new SimulatedDisk(1);
  private long bytesRead;

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 2, 10})
  void whatTheFirstRuleDecidedPasses(double radius) {
    for (int seed = 0; seed < 8; seed++) {
      Charter charter = new Charter(6 + seed, radius, 1 + seed % 4, 1);
      Release1Survey survey = Release1Survey.crowded(seed, 12, 500);
      assertThat(prove(survey.register(), charter, survey, charter)).as("seed " + seed).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.9, 2.1})
  void shardsOfAnotherRadiusAreFound(double radius) {
    Release1Survey survey = Release1Survey.crowded(1, 12, 60);
    assertThat(
            prove(survey.register(), CHARTER, survey, new Charter(13, radius, 3, 1)).orElseThrow())
        .contains("other objects in the shards than a match radius of 2.0 arcsec gives");
  }

  @Test
  void shardsOfAnotherTileOrderAreFound() {
    Release1Survey survey = Release1Survey.crowded(1, 12, 60);
    assertThat(prove(survey.register(), CHARTER, survey, new Charter(9, 2, 3, 1)).orElseThrow())
        .contains("which this cluster's tiles put in shard");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1500, LONG_SURVEY - 1})
  void oneOtherFluxIsFoundWhereverItIs(int index) {
    Release1Survey survey = Release1Survey.crowded(1, LONG_SURVEY, 2);
    List<ExposureRecord> register = survey.register();
    Exposure changed = survey.exposures().get(index);
    changed.flux()[0] += 1;
    assertThat(prove(register, CHARTER, survey, CHARTER))
        .contains(
            "exposure "
                + changed.id()
                + " has other detections in the shards than in the register");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 7})
  void anExposureThatOnlyOneSideHasIsFound(int index) {
    Release1Survey survey = Release1Survey.crowded(1, 8, 20);
    List<ExposureRecord> register = new ArrayList<>(survey.register());
    long id = register.remove(index).id();
    assertThat(prove(register, CHARTER, survey, CHARTER))
        .contains("exposure " + id + " is in the shards, and not in the register");

    register = new ArrayList<>(survey.register());
    register.add(
        index, ExposureRecord.of(Exposure.blank(id - 1, 61_000, register.getFirst().band(), 1), 1));
    assertThat(prove(register, CHARTER, survey, CHARTER).orElseThrow())
        .startsWith("exposure " + (id - 1) + " has other detections");
  }

  @Test
  void theSameRowsUnderALaterRecipeAreAnotherHistory() {
    Release1Survey survey = Release1Survey.crowded(1, 3, 1);
    List<ExposureRecord> register =
        survey.exposures().stream().map(it -> ExposureRecord.of(it, 2)).toList();
    assertThat(prove(register, CHARTER, survey, CHARTER).orElseThrow())
        .contains("was not decided by release 1");
  }

  @Test
  void theShardsAreReadOnceUnlessTheDiskIsShort() {
    Release1Survey survey = Release1Survey.crowded(2, LONG_SURVEY, 4);
    long detections = survey.exposures().stream().mapToLong(Exposure::size).sum();
    assertThat(prove(survey.register(), CHARTER, survey, CHARTER)).isEmpty();
    assertThat(bytesRead / detections).isBetween(35L, 48L);

    bytesRead = 0;
    scratch.fillUp(400_000);
    assertThat(prove(survey.register(), CHARTER, survey, CHARTER)).isEmpty();
    assertThat(bytesRead / detections).isBetween(70L, 3 * 48L);
  }

  @Test
  void aFailingScratchDiskIsNoFinding() {
    Release1Survey survey = Release1Survey.crowded(1, 3, 20);
    scratch.failSome(Set.of(SimulatedDisk.Call.READ), 1);
    assertThatThrownBy(() -> prove(survey.register(), CHARTER, survey, CHARTER))
        .hasCauseInstanceOf(UncheckedIOException.class);
  }

  /** The register and the shards both come in short pages. */
  private Optional<String> prove(
      List<ExposureRecord> register, Charter ofCluster, Release1Survey stored, Charter ofShards) {
    List<Integer> all = IntStream.range(0, ofShards.shards()).boxed().toList();
    SegmentStore store = new SegmentStore(stored.write(ofShards, all, new SimulatedDisk(2)));
    List<ShardStore> shards = all.stream().map(store::open).toList();
    Migration.Survey survey =
        new Migration.Survey() {
          @Override
          public CompletableFuture<List<ExposureRecord>> exposuresAfter(long id) {
            return completedFuture(
                register.stream().filter(row -> row.id() > id).limit(900).toList());
          }

          @Override
          public CompletableFuture<ShardStore.Page> page(
              int shard, Region region, CurvePosition from) {
            ShardStore.Page page = shards.get(shard).page(region, from, 50);
            bytesRead += page.curves().start(page.curves().objectIds().length);
            return completedFuture(page);
          }
        };
    Queue<Runnable> steps = new ArrayDeque<>();
    var found = Migration.prove(survey, ofCluster, stored.lastId(), scratch, steps::add);
    while (!steps.isEmpty()) {
      steps.remove().run();
    }
    assertThat(found).isDone();
    assertThat(scratch.list()).isEmpty();
    return found.join();
  }
}
