package skytile.match;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Recipe;
import skytile.association.Association;
import skytile.association.KnownObjects;
import skytile.association.Scenes;
import skytile.cluster.Charter;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.limit.MemoryShare;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.store.replica.AnchorService.Patches;
import skytile.world.Unavailable;

class NearbyObjectsTest {
  private static final Charter CHARTER = new Charter(13, 2, 5, 3);
  private static final int DETECTIONS = 150;

  /** The equator, RA 0, a pole, and a corner where three faces meet. */
  private static final double[][] PLACES = {{45, 0}, {0, 20}, {0, 89.97}, {90, 41.8103}};

  private final List<Integer> pieces = new ArrayList<>();

  /** Those of release 4.1 do not. */
  private boolean tilesThin;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void aFieldThatIsReadInPiecesGivesTheSameDecisionsFromFewObjects(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    double[] place = PLACES[seed % PLACES.length];
    List<Position> stars = scattered(place, new int[] {4000, 40_000}[seed % 2], random);
    KnownObjects field = seen(stars, random);
    List<Exposure> exposures = new ArrayList<>();
    while (exposures.size() <= seed % 3) {
      List<Position> rows = new ArrayList<>(scattered(place, DETECTIONS - 30, random));
      rows.addAll(stars.subList(0, 30));
      exposures.add(Scenes.exposure(rows, _ -> random.nextDouble(5, 99)));
    }
    ExposureBatch batch = batchOf(exposures);
    KnownObjects between = seen(stars.subList(20, 900), random);

    KnownObjects read = read(batch, field, new NearbyObjects.Room(600, Long.MAX_VALUE, DETECTIONS));

    assertThat(encoded(batch.judge(batch.plus(read, between)).decisions()))
        .containsExactlyElementsOf(encoded(batch.judge(field.plus(between)).decisions()));
    assertThat(pieces).hasSizeGreaterThan(1).allMatch(size -> size <= 600);
    int sent = pieces.stream().mapToInt(it -> it).sum();
    assertThat(read.size()).isLessThan(sent);

    tilesThin = true;
    pieces.clear();
    read = read(batch, field, new NearbyObjects.Room(600, Long.MAX_VALUE, DETECTIONS));

    assertThat(encoded(batch.judge(batch.plus(read, between)).decisions()))
        .containsExactlyElementsOf(encoded(batch.judge(field.plus(between)).decisions()));
    assertThat(pieces).allMatch(size -> size <= 600);
    assertThat(pieces.stream().mapToInt(it -> it).sum()).isLessThan(sent);
  }

  @Test
  void oneDenseTileIsReadOnWithoutThinningTheField() {
    SplittableRandom random = new SplittableRandom(1);
    KnownObjects field = seen(scattered(PLACES[0], 4000, random), random);
    ExposureBatch batch =
        batchOf(List.of(Scenes.exposure(scattered(PLACES[0], DETECTIONS, random), _ -> 9)));
    int all = batch.area().select(field).size();

    KnownObjects read = read(batch, field, new NearbyObjects.Room(all, Long.MAX_VALUE, DETECTIONS));

    assertThat(pieces).hasSizeGreaterThan(1);
    assertThat(read.size()).isEqualTo(all);
  }

  @Test
  void whatWasKeptWholeIsThinnedBeforeAFieldIsCalledTooDense() {
    SplittableRandom random = new SplittableRandom(1);
    KnownObjects field = seen(scattered(PLACES[0], 40_000, random), random);
    ExposureBatch batch =
        batchOf(List.of(Scenes.exposure(scattered(PLACES[0], DETECTIONS, random), _ -> 9)));
    int all = batch.area().select(field).size();

    KnownObjects read = read(batch, field, new NearbyObjects.Room(all, all - 1, DETECTIONS));

    assertThat(encoded(batch.judge(read).decisions()))
        .containsExactlyElementsOf(encoded(batch.judge(field).decisions()));
  }

  @Test
  void whatCannotFitIsUnavailableAndNamesTheSetting() {
    SplittableRandom random = new SplittableRandom(1);
    KnownObjects field = seen(scattered(PLACES[0], 40_000, random), random);
    ExposureBatch batch =
        batchOf(List.of(Scenes.exposure(scattered(PLACES[0], DETECTIONS, random), _ -> 9)));

    assertThatThrownBy(
            () -> read(batch, field, new NearbyObjects.Room(600, DETECTIONS, DETECTIONS)))
        .cause()
        .isInstanceOf(Unavailable.class)
        .hasMessageContaining("memory-mib");
  }

  /** The rule reads at most eight objects for a detection, so this holds for any field. */
  @Test
  void theLeastMemoryDecidesItsLargestExposureOverAnyField() {
    int detections = MemoryShare.maxDetections(512);

    assertThat(NearbyObjects.Room.at(512, detections).whole())
        .as("objects that fit")
        .isGreaterThanOrEqualTo(8L * detections);
  }

  private KnownObjects read(ExposureBatch batch, KnownObjects field, NearbyObjects.Room room) {
    NearbyObjects.Tiles tiles =
        (asked, limit) -> {
          List<KnownObjects> answers = new ArrayList<>();
          for (Patches patches : asked.values()) {
            answers.add(patches.answer((area, most) -> first(area.select(field), most), limit));
          }
          pieces.add(answers.stream().mapToInt(KnownObjects::size).sum());
          return CompletableFuture.completedFuture(answers);
        };
    return new NearbyObjects(CHARTER, batch.seekers(), tilesThin, Runnable::run, tiles, room)
        .read(batch.patches())
        .join();
  }

  private static KnownObjects first(KnownObjects all, int most) {
    return all.resized(Math.min(most, all.size()));
  }

  private static ExposureBatch batchOf(List<Exposure> exposures) {
    return new ExposureBatch(
        CHARTER,
        exposures.stream().map(one -> Association.prepare(one, 2, Recipe.NEWEST)).toList());
  }

  private static List<byte[]> encoded(List<Decision> decisions) {
    return decisions.stream().map(ExposureFile::encode).toList();
  }

  /** Over about three arcminutes each way. */
  private static List<Position> scattered(double[] place, int count, SplittableRandom random) {
    double width = place[1] > 89 ? 180 : 0.025;
    return Stream.generate(
            () ->
                new Position(
                    (360 + place[0] + random.nextDouble(-width, width)) % 360,
                    place[1] + random.nextDouble(-0.025, 0.025)))
        .limit(count)
        .toList();
  }

  private static KnownObjects seen(List<Position> stars, SplittableRandom random) {
    KnownObjects objects =
        Scenes.seenOnce(
            stars.stream()
                .mapToLong(star -> Healpix.index(Healpix.MAX_ORDER, star.raDeg(), star.decDeg()))
                .toArray());
    Arrays.setAll(objects.counts(), _ -> random.nextLong(1, 9));
    IntStream.range(0, objects.size())
        .forEach(at -> objects.eastSums()[at] = random.nextLong(-400_000, 400_000));
    return objects;
  }
}
