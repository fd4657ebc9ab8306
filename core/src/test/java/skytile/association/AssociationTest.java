package skytile.association;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.association.Scenes.RECIPE;
import static skytile.sky.AwkwardSky.id;
import static skytile.sky.AwkwardSky.offset;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.sky.AwkwardSky;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.sky.RadixSort;
import skytile.sky.Vector;

class AssociationTest {
  private static final Position HOME = new Position(150, -20);
  private static final double[] RADII = {0.1, 0.5, 1, 2, 2, 5, 10};
  private static final double[] FLUXES = {
    5, -5, 7, 0, Double.NaN, Double.POSITIVE_INFINITY, 20, 25
  };

  @Test
  void anEmptyExposureAsksForNothing() {
    Association none = Association.prepare(Scenes.exposure(List.of(), _ -> 1), 2, RECIPE);
    assertThat(none.area().ranges()).isEmpty();
    assertThat(none.decide(Scenes.seenOnce(7)).objectIds()).isEmpty();
  }

  @Test
  void theLikelierOfTwoSourcesTakesTheObjectAndOnlyItsTwinSharesIt() {
    KnownObjects often =
        new KnownObjects(
            new long[] {id(HOME)}, new long[] {50}, new long[1], new long[1], new long[] {1});
    List<Position> row = List.of(east(0.7), east(0.1), east(0.2), east(-0.45));
    assertThat(
            Association.prepare(Scenes.exposure(row, _ -> 1), 2, RECIPE).decide(often).objectIds())
        .containsExactly(id(east(0.7)), id(HOME), id(HOME), id(east(-0.45)));
  }

  @Test
  void anEarlyDuplicateDoesNotStealFromAnOftenSeenObject() {
    KnownObjects often =
        new KnownObjects(
            new long[] {id(HOME)}, new long[] {50}, new long[1], new long[1], new long[] {1});
    KnownObjects both = KnownObjects.sum(List.of(often, Scenes.seenOnce(id(east(0.5)))));
    Decision decision =
        Association.prepare(Scenes.exposure(List.of(east(0.35)), _ -> 1), 2, RECIPE).decide(both);
    assertThat(decision.objectIds()).containsExactly(id(HOME));
    assertThat(Byte.toUnsignedInt(decision.confidences()[0])).isBetween(230, 254);
  }

  @Test
  void aChipThatIsOffIsShiftedBackAndMovesNoCentroid() {
    SplittableRandom random = new SplittableRandom(3);
    List<Position> stars =
        Stream.generate(() -> AwkwardSky.within(HOME, 200, random)).limit(400).toList();
    KnownObjects known = Scenes.seenOnce(stars.stream().mapToLong(AwkwardSky::id).toArray());
    List<Position> seen =
        IntStream.range(0, 400)
            .mapToObj(
                row ->
                    offset(AwkwardSky.within(stars.get(row), 0.15, random), row < 200 ? 0 : 1.9, 1))
            .toList();
    Exposure exposure = Scenes.exposure(seen, _ -> 1, row -> row / 200);
    Decision decision = Association.prepare(exposure, 2, RECIPE).decide(known);
    assertThat(decision.objectIds()).isEqualTo(stars.stream().mapToLong(AwkwardSky::id).toArray());
    assertThat(decision.shift(0)).isEqualTo(Decision.NO_SHIFT);
    assertThat(Math.sqrt(decision.shift(1).dot(decision.shift(1)))).isBetween(1.85e6, 1.95e6);
    assertThat(Arrays.stream(KnownObjects.addedBy(exposure, decision).eastSums()))
        .allMatch(sum -> Math.abs(sum) < 200_000);
  }

  @Test
  void aChipWithFewPairsGetsItsOwnShiftOnlyIfItIsFarOff() {
    List<Position> stars = IntStream.range(0, 76).mapToObj(i -> east(20.0 * i)).toList();
    long[] ids = stars.stream().mapToLong(AwkwardSky::id).toArray();
    IntUnaryOperator chip = row -> row < 60 ? 0 : row < 68 ? 1 : 2;
    double[] offArcsec = {0, 0.1, 1.8};
    List<Position> seen =
        IntStream.range(0, 76)
            .mapToObj(row -> offset(stars.get(row), offArcsec[chip.applyAsInt(row)], 1))
            .toList();
    Decision decision =
        Association.prepare(Scenes.exposure(seen, _ -> 1, chip), 2, RECIPE)
            .decide(Scenes.seenOnce(ids));
    assertThat(decision.objectIds()).isEqualTo(ids);
    assertThat(decision.shift(1)).isEqualTo(Decision.NO_SHIFT);
    assertThat(Math.sqrt(decision.shift(2).dot(decision.shift(2)))).isBetween(1.75e6, 1.85e6);
  }

  @Test
  void poorOddsJoinOnlyWithNoOtherDetectionWithinAnArcminuteOnEveryKindOfEdge() {
    SplittableRandom random = new SplittableRandom(5);
    for (int trial = 0; trial < 3000; trial++) {
      Position at = AwkwardSky.within(AwkwardSky.place(random), 40, random);
      long anchor = id(AwkwardSky.at(at, 1.9, random));
      // Its centroid is on the far side, so that its odds are 0.
      Exposure first = Scenes.exposure(List.of(Healpix.centre(anchor)), _ -> 1);
      Vector toward = at.vector();
      Vector from = Healpix.centreVector(anchor);
      int[] shift = {
        (int) (1e11 * (toward.x() - from.x())),
        (int) (1e11 * (toward.y() - from.y())),
        (int) (1e11 * (toward.z() - from.z()))
      };
      KnownObjects known =
          KnownObjects.addedBy(first, new Decision(new long[] {anchor}, new byte[1], shift));
      for (double apart : new double[] {59.99, 60.01}) {
        Exposure both = Scenes.exposure(List.of(at, AwkwardSky.at(at, apart, random)), _ -> 1);
        assertThat(Association.prepare(both, 2, RECIPE).decide(known).objectIds()[0])
            .as("%s, %s arcsec from the next", at, apart)
            .isEqualTo(apart > 60 ? anchor : id(at));
      }
    }
  }

  @Test
  void aTwinsTwinFoundsItsOwnObject() {
    List<Position> chain = List.of(east(0), east(0.08), east(0.16), east(0.24));
    assertThat(
            Association.prepare(Scenes.exposure(chain, row -> row), 2, RECIPE)
                .decide(KnownObjects.NONE)
                .objectIds())
        .containsExactly(id(east(0.08)), id(east(0.08)), id(east(0.24)), id(east(0.24)));
  }

  @Test
  void aLoneDetectionJoinsAnAnchorWithinTheRadiusToTheLastBit() {
    SplittableRandom random = new SplittableRandom(1);
    int exact = 0;
    for (int trial = 0; trial < 2000; trial++) {
      long anchor = id(AwkwardSky.place(random));
      Position at = AwkwardSky.at(Healpix.centre(anchor), random.nextDouble(0.2, 9.9), random);
      double distance = at.vector().chordSquared(Healpix.centreVector(anchor));
      double radius = at.vector().separationArcsec(Healpix.centreVector(anchor));
      while (Vector.chordSquaredOf(radius) >= distance) {
        radius = Math.nextDown(radius);
      }
      while (Vector.chordSquaredOf(Math.nextUp(radius)) < distance) {
        radius = Math.nextUp(radius);
      }
      exact += Vector.chordSquaredOf(Math.nextUp(radius)) == distance ? 1 : 0;
      assertThat(decide(List.of(at), radius / 1.0001, anchor)).containsExactly(id(at));
      assertThat(decide(List.of(at), Math.nextUp(radius), anchor)).containsExactly(anchor);
    }
    assertThat(exact).isGreaterThan(100);
  }

  @Test
  void mirroredDetectionsTieAndTheLowerAlertIdWins() {
    Position north = new Position(0, 0.00015);
    Position south = new Position(0, -0.00015);
    long onEquator = Healpix.cell(29, 4, 1 << 28, (1 << 28) - 1);
    assertThat(Healpix.centreVector(onEquator).z()).isZero();
    assertThat(decide(List.of(north, south), 2, onEquator)).containsExactly(onEquator, id(south));
    assertThat(decide(List.of(south, north), 2, onEquator)).containsExactly(onEquator, id(north));
  }

  @Test
  void mirroredObjectsTieAndTheLowerObjectIdWins() {
    int middle = 1 << 28;
    long north = Healpix.cell(29, 4, middle + 999, middle + 999);
    long south = Healpix.cell(29, 4, middle - 1000, middle - 1000);
    Position between = new Position(0, 0);
    assertThat(between.vector().chordSquared(Healpix.centreVector(north)))
        .isEqualTo(between.vector().chordSquared(Healpix.centreVector(south)));
    assertThat(decide(List.of(between), 2, south, north)).containsExactly(south);
  }

  @Test
  void mirroredFoundersTieAndTheLowerAlertIdWinsEvenIfWeaker() {
    Position north = new Position(0, 0.000071);
    Position south = new Position(0, -0.000071);
    for (List<Position> pair : List.of(List.of(north, south), List.of(south, north))) {
      List<Position> rows = List.of(new Position(0, 0), pair.getFirst(), pair.getLast());
      long[] objects =
          Association.prepare(Scenes.exposure(rows, row -> row), 2, RECIPE)
              .decide(KnownObjects.NONE)
              .objectIds();
      assertThat(objects).containsExactly(id(rows.get(1)), id(rows.get(1)), id(rows.get(2)));
    }
  }

  @Test
  void agreesWithThePlainRuleOverRevisitsOfTheAwkwardSky() {
    IntStream.range(0, 1500).parallel().forEach(seed -> revisit(seed, seed % 4 == 0 ? 400 : 60));
  }

  @Test
  void agreesWithThePlainRuleWhenThreadsContendForTheSameObjects() {
    for (int seed = 0; seed < 6; seed++) {
      revisit(seed, 5000);
    }
  }

  @Test
  void rangesHoldTheWholeRimOfEveryDetection() {
    SplittableRandom random = new SplittableRandom(2);
    for (int trial = 0; trial < 20_000; trial++) {
      double radius = RADII[random.nextInt(RADII.length)];
      Position at = AwkwardSky.at(AwkwardSky.place(random), random.nextDouble(2 * radius), random);
      long[] rim =
          Stream.generate(() -> AwkwardSky.at(at, 1.5 * radius, random))
              .limit(40)
              .mapToLong(AwkwardSky::id)
              .sorted()
              .distinct()
              .toArray();
      SearchArea area =
          Association.prepare(Scenes.exposure(List.of(at), _ -> 1), radius, RECIPE).area();
      assertThat(Scenes.inArea(Scenes.seenOnce(rim), area).ids())
          .as("%s, radius %s", at, radius)
          .isEqualTo(rim);
    }
  }

  @Test
  void selectionAndRadixOrderAgreeWithASort() {
    SplittableRandom random = new SplittableRandom(5);
    double[] awkward = {0, -0.0, Double.MIN_VALUE, -Double.MAX_VALUE, Double.MAX_VALUE, 1, 1};
    for (int trial = 0; trial < 500; trial++) {
      int size = 1 + random.nextInt(1 << random.nextInt(13));
      double[] values = new double[size];
      Arrays.setAll(values, at -> random.nextInt(3) == 0 ? awkward[at % 7] : random.nextGaussian());
      Sample sample = new Sample(values, 0, values.length);
      Arrays.sort(values);
      for (int rank : new int[] {0, size - 1, random.nextInt(size), random.nextInt(size)}) {
        assertThat(Double.compare(sample.at(rank), values[rank])).isZero();
      }
      long varying = random.nextLong() >>> (1 + random.nextInt(63));
      long[] keys = random.longs(size).map(key -> key & varying).toArray();
      assertThat(RadixSort.order(keys))
          .isEqualTo(
              IntStream.range(0, size)
                  .boxed()
                  .sorted(Comparator.comparingLong(at -> keys[at]))
                  .mapToInt(at -> at)
                  .toArray());
    }
  }

  @Test
  void aChainOfEverStrongerTwinsNeedsNoDeepStack() {
    List<Position> line = IntStream.range(0, 100_000).mapToObj(i -> east(0.07 * i)).toList();
    long[] objects =
        Association.prepare(Scenes.exposure(line, row -> row), 2, RECIPE)
            .decide(KnownObjects.NONE)
            .objectIds();
    assertThat(IntStream.range(0, line.size()))
        .allMatch(
            i ->
                IntStream.range(i, Math.min(line.size(), i + 8))
                    .anyMatch(
                        twin -> objects[i] == id(line.get(twin)) && objects[twin] == objects[i]));
    assertThat(Arrays.stream(objects).distinct().count()).isBetween(49_000L, 50_000L);
  }

  @Test
  void aPileUpStopsFoundingObjectsOnceItsPlaceIsFull() {
    SplittableRandom random = new SplittableRandom(4);
    double squareArcsec = Math.PI * 40 * 40;
    // The most for each square arcsec: 8 within a radius of any place, and one visit's founders.
    for (double[] perVisitAndMost : new double[][] {{0.2, 1.1}, {0.8, 1.6}, {9, 3}}) {
      KnownObjects known = KnownObjects.NONE;
      for (int visit = 0; visit < 20; visit++) {
        Exposure pile =
            Scenes.exposure(
                Stream.generate(() -> AwkwardSky.within(HOME, 40, random))
                    .limit((long) (perVisitAndMost[0] * squareArcsec))
                    .toList(),
                _ -> random.nextDouble(100));
        known = Scenes.after(known, pile, Association.prepare(pile, 2, RECIPE).decide(known));
      }
      assertThat(known.size() / squareArcsec).isBetween(0.5, perVisitAndMost[1]);
    }
  }

  /** Repeated positions and a few strengths make ties; small patches make contests and twins. */
  private static void revisit(int seed, int maxDetections) {
    SplittableRandom random = new SplittableRandom(seed);
    Position centre = AwkwardSky.place(random);
    double radius = RADII[random.nextInt(RADII.length)];
    double spread = Math.sqrt(maxDetections) * Math.pow(10, random.nextDouble(-1, 0.5));
    List<Position> seen = new ArrayList<>(List.of(centre));
    KnownObjects anchors = KnownObjects.NONE;
    for (int visit = 0; visit < 4; visit++) {
      Position pointing = AwkwardSky.within(centre, spread, random);
      List<Position> positions = new ArrayList<>();
      for (int n = random.nextInt(maxDetections / 4, maxDetections); n > 0; n--) {
        Position earlier = seen.get(random.nextInt(seen.size()));
        positions.add(
            switch (random.nextInt(8)) {
              case 0 -> earlier;
              case 1 -> AwkwardSky.at(earlier, 0.5, random);
              case 2 -> AwkwardSky.at(Healpix.centre(id(earlier)), radius, random);
              case 3 -> AwkwardSky.within(earlier, 0.6, random);
              default -> AwkwardSky.within(pointing, spread, random);
            });
        seen.add(positions.getLast());
      }
      int chipRows = random.nextInt(positions.size() / 8 + 1, 2 * positions.size());
      double off = random.nextBoolean() ? 0 : random.nextDouble(radius);
      positions
          .subList(0, Math.min(chipRows, positions.size()))
          .replaceAll(at -> offset(at, off, 2));
      Exposure exposure =
          Scenes.numbered(
              visit + 1,
              Scenes.exposure(
                  positions,
                  _ -> FLUXES[random.nextInt(FLUXES.length)],
                  row -> 2 * (row / chipRows)));
      int recipe = random.nextInt(3, 5);
      Association association = Association.prepare(exposure, radius, recipe);
      long[] ranges = association.area().ranges();
      Decision expected = PlainRule.decide(exposure, anchors, radius, recipe);
      String name = "seed %s, visit %s".formatted(seed, visit);
      assertThat(association.decide(anchors))
          .as(name)
          .usingRecursiveComparison()
          .isEqualTo(expected);
      KnownObjects near = Scenes.inArea(anchors, association.area());
      assertThat(association.area().select(anchors))
          .as(name)
          .usingRecursiveComparison()
          .isEqualTo(near);
      assertThat(association.decide(near)).as(name).usingRecursiveComparison().isEqualTo(expected);
      assertThat(ranges).as(name).isSorted();
      assertThat(IntStream.range(0, ranges.length / 2).map(i -> 2 * i))
          .as(name)
          .allMatch(
              i ->
                  ranges[i] < ranges[i + 1]
                      && Healpix.parent(ranges[i], 13) == Healpix.parent(ranges[i + 1] - 1, 13));
      anchors = Scenes.after(anchors, exposure, expected);
    }
  }

  private static Position east(double arcsec) {
    return offset(HOME, arcsec, Math.PI / 2);
  }

  private static long[] decide(List<Position> positions, double radius, long... anchors) {
    Association association =
        Association.prepare(Scenes.exposure(positions, _ -> 1), radius, RECIPE);
    return association
        .decide(Scenes.inArea(Scenes.seenOnce(anchors), association.area()))
        .objectIds();
  }
}
