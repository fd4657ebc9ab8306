package skytile.coverage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.coverage.VisitPage.VisitsWanted;
import skytile.exposure.Chips;
import skytile.exposure.Coverage;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Withdrawals;
import skytile.exposure.Withdrawals.Withdrawal;
import skytile.sky.Cone;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.sky.Quadrilateral;
import skytile.sky.Vector;
import skytile.world.BadInput;

class CoverageIndexTest {
  private static final List<Cameras> PLACES =
      List.of(
          new Cameras(0, 0),
          new Cameras(0, 90),
          new Cameras(120, -89.95),
          new Cameras(359.9, 41.81),
          new Cameras(180, -60));

  private final Map<Long, Coverage> coverages = new HashMap<>();
  private final List<ExposureRecord> records = new ArrayList<>();
  private int reads;

  private static final class MemoryShelf implements PoseShelf {
    private final Map<Long, ByteBuffer> poses = new ConcurrentHashMap<>();

    @Override
    public void put(long exposureId, ByteBuffer pose) {
      poses.put(exposureId, pose);
    }

    @Override
    public ByteBuffer get(long exposureId) {
      return poses.containsKey(exposureId) ? poses.get(exposureId).duplicate() : null;
    }
  }

  private CoverageIndex index(long cacheBytes) {
    coverages.clear();
    records.clear();
    return new CoverageIndex(
        () ->
            id -> {
              reads++;
              return coverages.get(id);
            },
        GapStore.NONE,
        new MemoryShelf(),
        cacheBytes);
  }

  private void add(CoverageIndex index, long id, double mjd, Coverage coverage) {
    coverages.put(id, coverage);
    records.add(Cameras.record(id, mjd, coverage));
    index.add(CoverageIndex.pack(Stream.of(records.getLast())), id);
  }

  private static UpperLimit last(
      LastLimits limits, long object, long id, double mjd, long... seen) {
    return limits.before(
        object, Healpix.centreVector(object), id, mjd, seen, seen.length, Withdrawals.NONE);
  }

  @Test
  void everyAnswerIsThatOfTestingEveryChipOfEveryExposure() {
    int found = 0;
    int none = 0;
    for (int seed = 0; seed < 40; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Cameras sky = PLACES.get(seed % PLACES.size());
      double pitch = new double[] {0.001, 0.2, 0.2, 12}[seed % 4];
      double dither = pitch * new double[] {0, 0.02, 1}[seed % 3];
      double fill = random.nextDouble(0.6, 1.2);
      CoverageIndex index = index(seed % 7 == 0 ? 1 : 1 << 30);
      Map<Long, List<Quadrilateral>> outlines = new HashMap<>();
      long id = 0;
      for (int round = 0; round < 3; round++) {
        for (int visit = random.nextInt(120); visit >= 0; visit--) {
          id += 1 + random.nextInt(2);
          boolean isLate = seed % 2 == 1 && random.nextInt(20) == 0;
          double mjd = 61_000 + Math.floor((isLate ? random.nextInt(400) : id) / 3.0);
          Coverage coverage =
              random.nextInt(30) == 0
                  ? Coverage.NONE
                  : sky.mosaic(
                      3,
                      pitch,
                      fill,
                      dither * random.nextGaussian(),
                      dither * random.nextGaussian(),
                      dither == pitch ? random.nextDouble(7) : 0,
                      random);
          add(index, id, mjd, coverage);
          outlines.put(id, coverage.chips().stream().map(Coverage.Chip::outline).toList());
        }
        LastLimits limits = index.lastLimits();
        // Runs of near neighbours, so that one's gaps serve the next, or must not.
        double east = 0;
        double north = 0;
        for (int probe = 0; probe < 120; probe++) {
          east =
              probe % 10 == 0
                  ? pitch * random.nextDouble(-2, 2)
                  : east + pitch * 0.03 * random.nextGaussian();
          north =
              probe % 10 == 0
                  ? pitch * random.nextDouble(-2, 2)
                  : north + pitch * 0.03 * random.nextGaussian();
          long object = sky.objectAt(east, north);
          ExposureRecord now =
              random.nextBoolean()
                  ? records.getLast()
                  : records.get(random.nextInt(records.size()));
          double share = new double[] {0, 0.5, 0.99, 1}[random.nextInt(4)];
          long[] seen =
              records.stream()
                  .mapToLong(ExposureRecord::id)
                  .filter(each -> each < now.id() && random.nextDouble() < share)
                  .flatMap(
                      each ->
                          random.nextInt(100) == 0
                              ? LongStream.of(each, each)
                              : LongStream.of(each))
                  .toArray();
          List<UpperLimit> all = plainly(outlines, object, now.id() - 1, seen);
          UpperLimit due =
              all.stream()
                  .filter(limit -> limit.mjd() <= now.mjd())
                  .max(
                      Comparator.comparingDouble(UpperLimit::mjd)
                          .thenComparingLong(UpperLimit::exposureId))
                  .orElse(null);
          assertThat(last(limits, object, now.id(), now.mjd(), seen))
              .as("seed " + seed)
              .isEqualTo(due);
          if (probe % 5 == 0) {
            assertThat(index.limits(object, now.id() - 1, seen)).as("seed " + seed).isEqualTo(all);
            double fromMjd = now.mjd() - probe;
            assertThat(paged(index, object, now, fromMjd, 1 + probe))
                .as("seed " + seed)
                .isEqualTo(
                    plainly(outlines, object, now.id(), new long[0]).stream()
                        .filter(visit -> visit.mjd() >= fromMjd && visit.mjd() <= now.mjd())
                        .toList());
          }
          found += due == null ? 0 : 1;
          none += due == null ? 1 : 0;
        }
      }
    }
    assertThat(Math.min(found, none)).isGreaterThan(3000);
  }

  private static List<UpperLimit> paged(
      CoverageIndex index, long object, ExposureRecord last, double fromMjd, int count) {
    Position place = Healpix.centre(object);
    var wanted = new VisitsWanted(place.raDeg(), place.decDeg(), 0, last.id(), fromMjd, last.mjd());
    List<UpperLimit> visits = new ArrayList<>();
    for (Optional<Long> next = Optional.of(0L); next.isPresent(); ) {
      VisitPage page = index.visitsTo(wanted.from(next.get()), count);
      visits.addAll(page.visits());
      next = page.next();
    }
    return visits;
  }

  private List<UpperLimit> plainly(
      Map<Long, List<Quadrilateral>> outlines, long object, long asOf, long[] seen) {
    Vector anchor = Healpix.centreVector(object);
    List<UpperLimit> limits = new ArrayList<>();
    for (ExposureRecord each : records) {
      float deepest = Float.POSITIVE_INFINITY;
      for (int chip = 0; chip < outlines.get(each.id()).size(); chip++) {
        if (outlines.get(each.id()).get(chip).contains(anchor)) {
          deepest = Math.min(deepest, coverages.get(each.id()).chips().get(chip).limitFlux());
        }
      }
      if (each.id() <= asOf
          && Arrays.binarySearch(seen, each.id()) < 0
          && Float.isFinite(deepest)) {
        limits.add(new UpperLimit(each.id(), each.mjd(), each.band(), deepest));
      }
    }
    return limits;
  }

  /** Long runs of like visits, and objects within a hair of their chips' edges. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void aDeepFieldsLastLimitsAreThoseOfTestingEveryChip(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Cameras sky = seed == 11 ? new Cameras(45, 35.26) : PLACES.get(seed % PLACES.size());
    double pitch = seed == 10 ? 20 : 0.3;
    double dither = new double[] {0, 1e-9, 3e-4, 0.02}[seed % 4];
    double turn = seed % 3 == 2 ? 0.02 : 0;
    CoverageIndex index = index(seed == 5 ? 1 << 18 : 1 << 30);
    Map<Long, List<Quadrilateral>> outlines = new HashMap<>();
    int deep = 0;
    for (long id = 1; id <= 2400; id++) {
      boolean isStray = id == 1 || random.nextInt(1000) == 0;
      Coverage coverage =
          sky.mosaic(
              2,
              pitch,
              0.9,
              isStray ? pitch * random.nextDouble(-1, 1) : dither * random.nextDouble(),
              isStray ? pitch * random.nextDouble(-1, 1) : dither * random.nextDouble(),
              turn * random.nextDouble(),
              random);
      add(index, id, 61_000.0 + (seed % 2 == 1 && id % 700 == 0 ? id - 650 : id), coverage);
      outlines.put(id, coverage.chips().stream().map(Coverage.Chip::outline).toList());
      if (id % 600 == 0 && seed % 2 == 0) {
        index.prepare(new Cone(sky.at(0, 0).vector(), 60));
      }
      LastLimits limits = index.lastLimits();
      for (int probe = 0; id % 600 == 0 && probe < 150; probe++) {
        long object = sky.objectAt(pitch * nearAnEdge(random), pitch * nearAnEdge(random));
        List<UpperLimit> all = new ArrayList<>(plainly(outlines, object, id, new long[0]));
        all.sort(
            Comparator.comparingDouble(UpperLimit::mjd).thenComparingLong(UpperLimit::exposureId));
        int kept = Math.max(0, all.size() - random.nextInt(3));
        long[] seen = all.stream().skip(kept).mapToLong(UpperLimit::exposureId).sorted().toArray();
        assertThat(last(limits, object, id + 1, 70_000, seen))
            .isEqualTo(kept == 0 ? null : all.get(kept - 1));
        deep += kept == 0 || all.get(kept - 1).exposureId() < id - 128 ? 1 : 0;
      }
    }
    assertThat(deep).isGreaterThan(100);
  }

  /** Each chip is as wide, as narrow or as sharp as ingest accepts, to the last bit. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
  void theStrangestLegalChipsGiveTheLimitsOfTestingEveryChip(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    CoverageIndex index = index(1 << 30);
    Map<Long, List<Quadrilateral>> outlines = new HashMap<>();
    Cameras sky = new Cameras(random.nextDouble(360), random.nextDouble(-80, 80));
    for (long id = 1; id <= 200; id++) {
      double east = random.nextDouble(-1, 1);
      DoubleFunction<double[]> shape =
          switch (seed % 3) {
            case 0 -> size -> new double[] {-99 * size, 1, 99 * size, 1, 9, 9, east, 9};
            case 1 -> size -> new double[] {east, 0, east + 1 - size, 0, 2, 1, -2, 1};
            default -> size -> new double[] {east, 0, 2, size - 1, 3, 0, 2, 1 - size};
          };
      Coverage coverage = Coverage.of(List.of(lastLegal(size -> sky.chip(shape.apply(size)))));
      add(index, id, 61_000, coverage);
      outlines.put(id, coverage.chips().stream().map(Coverage.Chip::outline).toList());
    }
    index.prepare(new Cone(sky.at(0, 0).vector(), 7200));

    for (int probe = 0; probe < 300; probe++) {
      long object = sky.objectAt(random.nextDouble(-3, 3), random.nextDouble(-2, 2));
      List<UpperLimit> all = plainly(outlines, object, 200, new long[0]);
      assertThat(last(index.lastLimits(), object, 201, 61_000))
          .isEqualTo(all.isEmpty() ? null : all.getLast());
    }
  }

  /** Of shapes that are legal at a half, and not at 1. */
  private static Coverage.Chip lastLegal(DoubleFunction<Coverage.Chip> shapes) {
    double legal = 0.5;
    shapes.apply(legal).outline();
    for (double step = 0.25; legal + step > legal; step /= 2) {
      try {
        shapes.apply(legal + step).outline();
        legal += step;
      } catch (BadInput _) {
        // The next step is smaller.
      }
    }
    return shapes.apply(legal);
  }

  /**
   * Their gaps would be thousands of slivers, which cost far more than the tests that they save.
   */
  @Test
  void theGapsBetweenThinChipsThatCrossAreGivenUp() {
    SplittableRandom random = new SplittableRandom(1);
    Cameras sky = new Cameras(120, 0);
    CoverageIndex index = index(1 << 30);
    Map<Long, List<Quadrilateral>> outlines = new HashMap<>();
    for (long id = 1; id <= 128; id++) {
      Coverage coverage = sky.strips(200, random);
      add(index, id, 61_000, coverage);
      outlines.put(id, coverage.chips().stream().map(Coverage.Chip::outline).toList());
    }
    long object = sky.objectAt(0.3, 0.3);
    Gaps gaps = new Gaps(Square.of(Healpix.centreVector(object)));
    LongStream.rangeClosed(1, 32).forEach(id -> gaps.subtract(coverages.get(id)));

    assertThat(gaps.isGivenUp()).isTrue();
    assertThat(gaps.holds(Healpix.centreVector(object))).isFalse();
    int found = 0;
    for (int probe = 0; probe < 60; probe++) {
      long star = sky.objectAt(random.nextDouble(-0.5, 0.5), random.nextDouble(-0.5, 0.5));
      List<UpperLimit> all = plainly(outlines, star, 128, new long[0]);
      assertThat(last(index.lastLimits(), star, 129, 61_000))
          .isEqualTo(all.isEmpty() ? null : all.getLast());
      assertThat(index.limits(star, 128, new long[0])).isEqualTo(all);
      found += all.size();
    }
    assertThat(found).isPositive();
  }

  /** A map of them is over fifty times as large. */
  @Test
  void thinChipsAreKeptInAFewBytesThatRuleOutNearlyEveryPoint() {
    SplittableRandom random = new SplittableRandom(1);
    Cameras sky = new Cameras(120, 0);
    ChipSummary kept = ChipSummary.of(sky.strips(200, random));

    assertThat(kept.bytes()).isLessThan(4000);
    assertThat(
            Stream.generate(() -> sky.at(random.nextGaussian(), random.nextGaussian()).vector())
                .limit(2000)
                .filter(point -> kept.limitAt(point) != 0))
        .hasSizeLessThan(20);
  }

  /** Points on the strips' edges and corners, and a hair to either side. */
  @Test
  void noBandRulesOutAPointOfItsChip() {
    SplittableRandom random = new SplittableRandom(1);
    int inside = 0;
    for (int trial = 0; trial < 3000; trial++) {
      Cameras sky = PLACES.get(trial % PLACES.size());
      double length = Math.pow(10, random.nextDouble(0, 1.7));
      double width = length * Math.pow(10, random.nextDouble(-5, -2.8));
      Coverage.Chip chip = sky.chip(-length, 0, length, 0, length, width, -length, width);
      ChipSummary bands = ChipBands.ifThin(Coverage.of(List.of(chip))).orElseThrow();
      double north = width * random.nextInt(2) + random.nextGaussian() * 1e-9;
      Vector point = sky.at(length * Math.clamp(random.nextGaussian(), -1, 1), north).vector();
      if (chip.outline().contains(point)) {
        inside++;
        assertThat(bands.limitAt(point)).isNaN();
      }
    }
    assertThat(inside).isGreaterThan(1000);
  }

  private static double nearAnEdge(SplittableRandom random) {
    double edge = new double[] {-1, -0.1, 0, 0.9}[random.nextInt(4)];
    return edge + random.nextDouble(-1, 1) * Math.pow(10, random.nextDouble(-7, 0));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.001, 0.08})
  void anExposureInOrBesideADeepFieldReadsFewOfItsVisits(double dither) {
    SplittableRandom random = new SplittableRandom(1);
    Cameras sky = new Cameras(150, 2);
    CoverageIndex index = index(8 << 20);
    for (long id = 1; id <= 5000; id++) {
      double east = dither * random.nextDouble(-1, 1);
      double north = dither * random.nextDouble(-1, 1);
      add(index, id, 61_000, sky.mosaic(4, 0.22, 0.97, east, north, 0, random));
    }
    assertThat(index.takeDeepFields()).hasSize(1).allSatisfy(index::prepare);
    assertThat(index.takeDeepFields()).isEmpty();

    reads = 0;
    LastLimits limits = index.lastLimits();
    long uncovered =
        LongStream.generate(
                () -> sky.objectAt(random.nextDouble(0, 0.9), random.nextDouble(-0.45, 0.45)))
            .limit(4000)
            .filter(object -> last(limits, object, 5001, 61_000) == null)
            .count();
    assertThat(uncovered).isBetween(1000L, 3000L);
    assertThat(reads).isLessThan(4000);
  }

  /** No block of the two fields' visits together has such a star in its gaps. */
  @Test
  void steadyStarsBesideADeepFieldReadFewOfItsVisits() {
    SplittableRandom random = new SplittableRandom(1);
    Cameras sky = new Cameras(150, 2);
    CoverageIndex index = index(1 << 20);
    for (long id = 1; id <= 3000; id++) {
      double east = id % 50 == 0 ? 1.2 : 0.01 * random.nextDouble();
      add(index, id, 61_000, sky.mosaic(4, 0.3, 1, east, 0, 0, random));
    }
    index.prepare(new Cone(sky.at(1.2, 0).vector(), 3600));

    reads = 0;
    long[] seen = LongStream.rangeClosed(1, 60).map(visit -> 50 * visit).toArray();
    LastLimits limits = index.lastLimits();
    for (int star = 0; star < 100; star++) {
      long object = sky.objectAt(random.nextDouble(0.65, 0.8), random.nextDouble(-0.1, 0.1));
      assertThat(last(limits, object, 3001, 61_000, seen)).isNull();
    }
    assertThat(reads).isLessThan(3000);
  }

  @Test
  void aStarThatEveryChipDetectsDoesNotReadItsOldVisitsForEachAlert() {
    List<Integer> costs = readsForASteadyStarsAlerts();
    assertThat(costs.getFirst()).isGreaterThan(400);
    assertThat(costs.subList(1, 4)).allMatch(count -> count < 20);
  }

  /**
   * No search can read fewer: any visit that missed the star may have had a chip on it, and the
   * index knows only a ball round its chips.
   */
  @Test
  void aFirstAlertReadsEachVisitThatMissedTheStarOnceAndFewOthers() {
    CoverageIndex index = index(1 << 18);
    steadyStars(index, 1)
        .forEach(
            (star, all) -> {
              assertThat(last(index.lastLimits(), star, 3001, 61_000, all)).isNull();
              assertThat(reads).isBetween(3000 - all.length, 3000 - all.length + 200);
            });
  }

  /** Each star falls between chips in a third of the visits, and few of their maps fit. */
  @Test
  void afterAStartSteadyStarsTogetherReadEachVisitAboutOnceAndWithMarksNoOldOne() {
    CoverageIndex index = index(4 << 20);
    Map<Long, long[]> histories = steadyStars(index, 50);
    LastLimits limits = index.lastLimits();

    LimitMark kept = new LimitMark(2990, 61_000, null);
    histories.forEach(
        (star, all) -> {
          long[] tail = Arrays.stream(all).filter(id -> id > 2990).toArray();
          Vector anchor = Healpix.centreVector(star);
          assertThat(limits.after(kept, anchor, 3001, 61_000, tail, tail.length, Withdrawals.NONE))
              .isEqualTo(new LimitMark(3001, 61_000, null));
        });
    assertThat(reads).isLessThan(20);

    histories.forEach((star, all) -> assertThat(last(limits, star, 3001, 61_000, all)).isNull());
    assertThat(reads).isLessThan(3300);
  }

  /**
   * A small model of 20,000 visits of a camera that warps, at the least memory. There too the cache
   * has room for about half of the poses. In the second case it has room for a fifteenth.
   */
  @ParameterizedTest
  @ValueSource(ints = {3 << 19, 1 << 18})
  void soDoTheyWithMoreVisitsThanThereIsRoomForPoses(int cacheBytes) {
    CoverageIndex index = index(cacheBytes);
    Map<Long, long[]> histories = steadyStars(index, 10);
    LastLimits limits = index.lastLimits();

    histories.forEach(
        (star, all) -> {
          assertThat(last(limits, star, 3001, 61_000, all)).isNull();
          System.gc(); // until a collection, even a pose that the cache has dropped still serves
        });
    assertThat(reads).as("reads of 3000 visits").isLessThan(3300);
  }

  /** Adds the visits, and gives those that detected each star. */
  private Map<Long, long[]> steadyStars(CoverageIndex index, int stars) {
    SplittableRandom random = new SplittableRandom(1);
    Cameras sky = new Cameras(150, 2);
    Map<Long, LongStream.Builder> seen = new LinkedHashMap<>();
    while (seen.size() < stars) {
      seen.put(sky.objectAt(random.nextDouble(0.2), random.nextDouble(0.2)), LongStream.builder());
    }
    for (long visit = 1; visit <= 3000; visit++) {
      long id = visit;
      double east = 0.1 * random.nextDouble();
      add(index, id, 61_000, sky.mosaic(8, 0.1, 0.8, east, 0.06, random.nextDouble(7), random));
      ChipMap chips = new ChipMap(coverages.get(id));
      seen.keySet().stream()
          .filter(star -> id == 2990 || chips.limitAt(Healpix.centreVector(star)) > 0)
          .forEach(star -> seen.get(star).add(id));
    }
    Map<Long, long[]> histories = new LinkedHashMap<>();
    seen.forEach((star, ids) -> histories.put(star, ids.build().toArray()));
    return histories;
  }

  private List<Integer> readsForASteadyStarsAlerts() {
    SplittableRandom random = new SplittableRandom(1);
    Cameras sky = new Cameras(150, 2);
    CoverageIndex index = index(1 << 18);
    long star = sky.objectAt(0.2, 0.2);
    LongStream.Builder seen = LongStream.builder();
    for (long id = 1; id <= 3000; id++) {
      Coverage coverage =
          sky.mosaic(4, 0.1, 0.8, 0.1 * random.nextDouble() + 0.05, 0.06, 0, random);
      add(index, id, 61_000, coverage);
      if (coverage.limitAt(Healpix.centreVector(star)).isPresent()) {
        seen.add(id);
      }
    }
    long[] all = seen.build().toArray();
    LastLimits limits = index.lastLimits();
    List<Integer> costs = new ArrayList<>();
    for (int back : new int[] {30, 20, 1000, 10}) {
      reads = 0;
      int known = all.length - back;
      assertThat(last(limits, star, all[known], 61_000, Arrays.copyOf(all, known))).isNull();
      costs.add(reads);
    }
    return costs;
  }

  @Test
  void aWithdrawnChipGivesNoLimitButOneThatOverlapsItDoes() {
    Cameras sky = new Cameras(150, 2);
    CoverageIndex index = index(1 << 20);
    List<Position> corners = sky.chip(-1, -1, 1, -1, 1, 1, -1, 1).corners();
    Coverage both =
        Coverage.of(
            List.of(new Coverage.Chip(3, 100, corners), new Coverage.Chip(7, 200, corners)));
    LongStream.rangeClosed(1, 2).forEach(id -> add(index, id, 61_000.0 + id, both));
    Withdrawals withdrawals =
        new Withdrawals(
            List.of(
                new Withdrawal(2, Chips.parse("3"), 4), new Withdrawal(2, Chips.parse("5-9"), 5)));
    long star = sky.objectAt(0, 0);
    LastLimits limits = index.lastLimits();

    assertThat(
            LongStream.of(3, 4, 5, 3)
                .mapToObj(
                    id ->
                        limits.before(
                            star,
                            Healpix.centreVector(star),
                            id,
                            62_000,
                            new long[0],
                            0,
                            withdrawals)))
        .extracting(UpperLimit::exposureId, UpperLimit::limitFlux)
        .containsExactly(tuple(2L, 100f), tuple(2L, 200f), tuple(1L, 100f), tuple(2L, 100f));
  }

  /** The search that passes a withdrawn visit is long enough for its findings to be kept. */
  @Test
  void aReplayFromBeforeAWithdrawalStillHasItsLimit() {
    SplittableRandom random = new SplittableRandom(1);
    Cameras sky = new Cameras(150, 2);
    CoverageIndex index = index(1 << 18);
    long star = sky.objectAt(0.2, 0.2);
    Vector anchor = Healpix.centreVector(star);
    List<Long> covering = new ArrayList<>();
    for (long id = 1; id <= 3000; id++) {
      Coverage coverage =
          sky.mosaic(4, 0.1, 0.8, 0.1 * random.nextDouble() + 0.05, 0.06, 0, random);
      add(index, id, 61_000, coverage);
      if (coverage.limitAt(anchor).isPresent()) {
        covering.add(id);
      }
    }
    long missed = covering.remove(covering.size() / 2);
    long[] seen = covering.stream().mapToLong(id -> id).toArray();
    Withdrawals withdrawals =
        new Withdrawals(List.of(new Withdrawal(missed, Chips.parse("0-255"), 3002)));
    LastLimits limits = index.lastLimits();

    assertThat(limits.before(star, anchor, 3002, 61_000, seen, seen.length, withdrawals)).isNull();
    assertThat(limits.before(star, anchor, 3001, 61_000, seen, seen.length, withdrawals))
        .isNotNull()
        .extracting(UpperLimit::exposureId)
        .isEqualTo(missed);
  }

  /** Overlapping fields, late times and replays, for stars that nearly every chip detects. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void steadyStarsHaveTheLimitsOfTestingEveryChip(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Cameras sky = PLACES.get(seed % PLACES.size());
    CoverageIndex index = index(seed == 5 ? 1 << 30 : 1 << 18);
    Map<Long, List<Quadrilateral>> outlines = new HashMap<>();
    Map<Long, List<Long>> stars = new LinkedHashMap<>();
    while (stars.size() < 12) {
      stars.put(
          sky.objectAt(random.nextDouble(-0.6, 1.4), random.nextDouble(-0.6, 0.6)),
          new ArrayList<>());
    }
    int found = 0;
    for (long id = 1; id <= 1500; id++) {
      double east = 0.8 * random.nextInt(1 + seed % 3) + 0.1 * random.nextDouble();
      Coverage coverage = sky.mosaic(2, 0.6, 0.7, east, 0.1 * random.nextDouble(), 0, random);
      boolean isLate = seed % 2 == 1 && id % 170 == 0 && id < 1400;
      add(index, id, 61_000 + Math.floor((isLate ? random.nextLong(id) : id) / 3.0), coverage);
      outlines.put(id, coverage.chips().stream().map(Coverage.Chip::outline).toList());
      for (var star : stars.entrySet()) {
        if (coverage.limitAt(Healpix.centreVector(star.getKey())).isPresent()
            && random.nextInt(600) > 0) {
          star.getValue().add(id);
        }
      }
      if (id % 100 == 0) {
        for (ExposureRecord now :
            List.of(records.get(random.nextInt((int) id)), records.getLast())) {
          for (var star : stars.entrySet()) {
            long[] seen =
                star.getValue().stream().mapToLong(it -> it).filter(it -> it < now.id()).toArray();
            UpperLimit due =
                plainly(outlines, star.getKey(), now.id() - 1, seen).stream()
                    .filter(limit -> limit.mjd() <= now.mjd())
                    .max(
                        Comparator.comparingDouble(UpperLimit::mjd)
                            .thenComparingLong(UpperLimit::exposureId))
                    .orElse(null);
            assertThat(last(index.lastLimits(), star.getKey(), now.id(), now.mjd(), seen))
                .isEqualTo(due);
            found += due == null ? 0 : 1;
          }
        }
      }
    }
    assertThat(found).isPositive();
  }

  @Test
  void manyObjectsAtOnceGetTheLimitsOfEachAlone() {
    SplittableRandom random = new SplittableRandom(1);
    Cameras sky = PLACES.getFirst();
    CoverageIndex index = index(1 << 20);
    for (long id = 1; id <= 30; id++) {
      add(
          index,
          id,
          61_000 + random.nextInt(9),
          sky.mosaic(3, 0.5, 0.9, 0, 0, (double) id, random));
    }
    long[] objects =
        LongStream.generate(() -> sky.objectAt(random.nextGaussian(), random.nextGaussian(1, 1)))
            .limit(700)
            .toArray();
    List<long[]> seen =
        Arrays.stream(objects).mapToObj(_ -> new long[] {1 + random.nextInt(30)}).toList();

    LimitScan scan = index.scan(objects, 28);
    scan.steps(seen).reversed().forEach(Runnable::run);
    List<List<UpperLimit>> all = scan.limits();
    int[] most = scan.mostLimits();
    assertThat(all.stream().mapToInt(List::size).sum()).isGreaterThan(1000);
    for (int object = 0; object < objects.length; object++) {
      assertThat(all.get(object))
          .isEqualTo(index.limits(objects[object], 28, seen.get(object)))
          .hasSizeLessThanOrEqualTo(most[object]);
    }
  }

  @Test
  void anEdgeAndACornerAreInsideAndAMilliarcsecondBeyondIsNot() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 2000; trial++) {
      long object =
          PLACES
              .get(trial % PLACES.size())
              .objectAt(random.nextGaussian(0, 0.1), random.nextGaussian(0, 0.1));
      Position anchor = Healpix.centre(object);
      Cameras sky = new Cameras(anchor.raDeg(), anchor.decDeg());
      double size = Math.pow(10, random.nextDouble(-3, 1));
      double along = trial % 2 == 0 ? 0 : size * random.nextDouble();
      double turn = random.nextDouble(7);
      CoverageIndex index = index(1 << 20);
      for (int id = 1; id <= 2; id++) {
        double beyond = (id - 1) / 3.6e6;
        List<Position> corners = new ArrayList<>();
        for (double[] c : new double[][] {{0, 0}, {size, 0}, {size, size}, {0, size}}) {
          double x = c[0] - along;
          double y = c[1] + beyond;
          corners.add(
              sky.at(
                  x * Math.cos(turn) - y * Math.sin(turn),
                  x * Math.sin(turn) + y * Math.cos(turn)));
        }
        add(index, id, 61_000, Coverage.of(List.of(new Coverage.Chip(0, 900, corners))));
      }
      assertThat(last(index.lastLimits(), object, 3, 61_000).exposureId()).isOne();
      assertThat(index.limits(object, 2, new long[0]))
          .extracting(UpperLimit::exposureId)
          .containsExactly(1L);
    }
  }

  @Test
  void chipsAreReadOnlyWhereTheyDecideSomething() {
    SplittableRandom random = new SplittableRandom(1);
    Cameras here = new Cameras(30, 10);
    CoverageIndex index = index(1 << 30);
    for (long id = 1; id <= 1000; id++) {
      Cameras sky = id % 2 == 0 ? here : new Cameras(random.nextDouble(40, 360), 10);
      add(index, id, 61_000 + (double) id, sky.mosaic(2, 1, 0.9, 0, 0, 0, random));
    }
    LastLimits limits = index.lastLimits();
    long[] always = LongStream.rangeClosed(1, 500).map(visit -> 2 * visit).toArray();

    assertThat(last(limits, here.objectAt(0.5, 0.5), 1001, 63_000, always)).isNull();
    assertThat(last(limits, here.objectAt(1.5, 0), 1001, 61_100)).isNull();
    assertThat(reads).isZero();
    assertThat(last(limits, here.objectAt(0.5, 0.5), 1001, 63_000).exposureId()).isEqualTo(1000);
    assertThat(reads).isOne();
  }

  @Test
  void cornersThatMakeNoChipAreRefused() {
    Map.of(
            "0 0 1 1 1 0 0 1", "in order",
            "0 0 1 0 0.2 0.2 0 1", "convex",
            "0 0 1 0 2 0 3 0", "convex",
            "0 0 1 0 1 0 0 1", "same place",
            "0 0 100 0 100 1 0 1", "90 degrees")
        .forEach(
            (corners, fault) -> {
              double[] all =
                  Arrays.stream(corners.split(" ")).mapToDouble(Double::parseDouble).toArray();
              List<Vector> four =
                  List.of(0, 2, 4, 6).stream().map(at -> Vector.of(all[at], all[at + 1])).toList();
              assertThatThrownBy(() -> Quadrilateral.of(four))
                  .isInstanceOf(BadInput.class)
                  .hasMessageContaining(fault);
            });
  }
}
