package skytile.store.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.alert.ObjectRows;
import skytile.sky.Healpix;
import skytile.sky.Ranges;
import skytile.store.objects.TableRoom.Sizes;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.OpenFiles;
import skytile.world.OpenFilesTest;
import skytile.world.SimulatedDisk;
import skytile.world.Unavailable;

/** {@code -Dtable.seeds=COUNT} runs more seeds. */
class ShardTableTest {
  private static final Sizes SMALL = new Sizes(64, 5000, 4, 1, 1 << 20);

  private SplittableRandom random = new SplittableRandom(1);
  private SimulatedDisk disk = new SimulatedDisk(1);
  private int harms;
  private long spareBytes = Long.MAX_VALUE;
  private ModelObjects survey = new ModelObjects(random, 1000);
  private ObjectTables tables = open(SMALL);

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("table.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void givesTheRowsOfAnyExposureThroughWithdrawalsDeclarationsRestartsDamageMovesAndCuts(int seed) {
    random = new SplittableRandom(seed);
    disk = new SimulatedDisk(seed);
    survey = new ModelObjects(random, 120);
    Sizes sizes =
        new Sizes(
            random.nextInt(2, 80),
            random.nextInt(40, 3000),
            random.nextInt(1, 5),
            random.nextInt(200),
            1L << random.nextInt(12, 20));
    tables = open(sizes);
    for (int step = 0; step < 100; step++) {
      observeSome(Math.min(3, 1 + step / 15));
      switch (random.nextInt(24)) {
        case 0, 1, 2 -> survey.withdraw();
        case 3, 4, 5 -> flushAndMerge();
        case 6 -> survey.cut();
        case 7, 8 -> tables = open(sizes);
        case 9 -> {
          disk.powerCut();
          harms += disk.list().size();
          tables = open(sizes);
        }
        case 10, 11 -> harms += disk.flipBit() ? 1 : 0;
        case 12 -> disk.loseFile();
        case 13 -> tables.trim(_ -> random.nextBoolean());
        case 14 -> spareBytes = random.nextInt(3) == 0 ? 5000 : Long.MAX_VALUE;
        case 15, 16, 17, 18 -> tend();
        default -> {}
      }
      if (random.nextBoolean()) {
        long asOf =
            Math.max(0, survey.store.applied() - random.nextInt(3) / 2 * random.nextLong(9));
        long[] ranges =
            switch (random.nextInt(6)) {
              case 2 -> random.longs(3000, 0, Ranges.END).sorted().toArray();
              case 0 -> random.longs(6, 0, Ranges.END).sorted().toArray();
              case 1 -> Ranges.ofCells(Healpix.MAX_ORDER, someStars(10));
              default -> Ranges.wholeSky();
            };
        assertRight(asOf, ranges);
      }
    }
    tables.trim(_ -> false);
    assertThat(disk.list()).isEmpty();
    assertThat(tables.room().heapBytes()).isZero();
    assertThat(tables.room().diskBytes()).isZero();
  }

  @Test
  void onlyTheObjectsThatWereTouchedAreWalkedAgainAlsoAfterAMergeAndARestart() {
    survey.observe(survey.stars, 2);
    tend();
    long[] few = someStars(50);
    survey.observe(few, 2);
    flushAndMerge();
    tables = open(SMALL);
    for (long asOf : new long[] {1, 2, 2, 1, 2}) {
      assertRight(asOf, Ranges.wholeSky());
    }
    assertThat(tables.room().walkedObjects())
        .as("once forward, once back")
        .isEqualTo(2L * few.length);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void longHistoriesAreTakenFurtherToTheSameRowsThroughTwinsLateTimesAndWithdrawals(int seed) {
    random = new SplittableRandom(seed);
    survey = new ModelObjects(random, 12);
    Sizes sizes = new Sizes(random.nextInt(2, 20), random.nextInt(40, 3000), 3, 1, 1 << 20);
    tables = open(sizes);
    for (int visit = 0; visit < 90; visit++) {
      survey.observe(
          random.ints(20, 0, 12).mapToLong(it -> survey.stars[it]).sorted().toArray(),
          Math.min(3, 1 + visit / 25));
      switch (random.nextInt(12)) {
        case 0 -> survey.withdraw();
        case 1 -> flushAndMerge();
        case 2 -> tables = open(sizes);
        case 3, 4, 5 -> tend();
        case 6, 7 -> assertRight(Math.max(0, visit + 1L - random.nextInt(3)), Ranges.wholeSky());
        default -> {}
      }
    }
  }

  @Test
  void anExposureInTimeOrderCostsNoWalkOfALongHistoryUnlessItsHeadsAreMissing() {
    survey = new ModelObjects(random, 50);
    for (int visit = 0; visit < 40; visit++) {
      survey.observe(survey.stars, 3);
    }
    for (boolean hasHeads : new boolean[] {true, false}) {
      tend();
      long walked = tables.room().walkedObjects();
      survey.logs = _ -> hasHeads;
      survey.skipDays(500);
      survey.observe(survey.stars, 3);
      assertRight(survey.store.applied(), Ranges.wholeSky());
      assertThat(tables.room().walkedObjects() - walked).isEqualTo(hasHeads ? 0 : 50);
    }
  }

  @Test
  void aSmallChangeIsSavedWithoutTheRowsOfTheRestAndOutlastsARestart() {
    Sizes sizes = new Sizes(8192, 1 << 18, 8, 1, 0x1000_0000);
    survey = new ModelObjects(random, 20_000);
    survey.observe(survey.stars, 2);
    tables = open(sizes);
    tend();
    Map<String, byte[]> before = new TreeMap<>();
    disk.list().forEach(name -> before.put(name, disk.read(name).orElseThrow()));
    long bytes = disk.usedBytes();
    survey.observe(someStars(15), 2);
    tend();

    before.forEach((name, content) -> assertThat(disk.read(name)).contains(content));
    assertThat(disk.usedBytes() - bytes).isBetween(1L, bytes / 2);
    tables = open(sizes);
    assertRight(2, Ranges.wholeSky());
    assertThat(tables.room().walkedObjects()).isZero();
  }

  @Test
  void aFewObjectsWithLongHistoriesAreFetchedWithoutAWalk() {
    survey = new ModelObjects(random, 8000);
    survey.observe(survey.stars, 2);
    long[] few = {survey.stars[5], survey.stars[900], survey.stars[901], survey.stars[7000]};
    for (int visit = 0; visit < 100; visit++) {
      survey.observe(few, 2);
    }
    tables = open(Sizes.USUAL);
    tend();
    long walked = tables.room().walkedObjects();
    assertRight(101, Ranges.ofCells(Healpix.MAX_ORDER, few));
    assertThat(tables.room().walkedObjects()).isEqualTo(walked);
  }

  @Test
  void aFullDiskCostsTimeButNoAnswerAndNoMemory() {
    Sizes tight = new Sizes(64, 5000, 4, 1, 10_000);
    tables = open(tight);
    survey.observe(survey.stars, 2);
    tend();
    assertThat(disk.list()).isNotEmpty();
    spareBytes = 0;
    tables.trim(_ -> true);
    tend();
    assertRight(1, Ranges.wholeSky());
    assertThat(disk.list()).isEmpty();
    assertThat(tables.room().heapBytes()).isLessThan(2 * tight.heapBytes());
  }

  @Test
  void aWriteThatFailsAtAnyStepLosesNoRow() {
    survey.observe(survey.stars, 2);
    for (int changes = 0; changes < 40; changes += 3) {
      disk = new SimulatedDisk(changes);
      tables = open(SMALL);
      assertRight(1, Ranges.wholeSky());
      disk.failAfter(changes);
      tend();
      disk.heal();
      assertRight(1, Ranges.wholeSky());
      tables = open(SMALL);
      assertRight(1, Ranges.wholeSky());
    }
  }

  @Test
  void anObjectThatWasSeenOnceTakesUnder25Bytes() {
    survey = new ModelObjects(random, 30_000);
    for (int part = 0; part < 20; part++) {
      int own = part;
      survey.observe(Arrays.stream(survey.stars).filter(id -> id % 20 == own).toArray(), 2);
    }
    tables = open(Sizes.USUAL);
    tend();
    assertThat(disk.usedBytes()).isBetween(8L * survey.stars.length, 25L * survey.stars.length);
    assertRight(20, Ranges.ofCells(Healpix.MAX_ORDER, someStars(1000)));
  }

  @Test
  void aCurveThatIsReadInPagesHasTheSameRow() {
    for (int recipe : new int[] {2, 2, 2, 2, 3, 3, 3, 3}) {
      survey.observe(LongStream.generate(() -> survey.stars[0]).limit(16_384).toArray(), recipe);
      assertRight(survey.store.applied(), Ranges.wholeSky());
      survey.withdraw();
    }
    survey.observe(new long[] {survey.stars[1]}, 3);
    assertRight(survey.store.applied(), Ranges.wholeSky());
  }

  @Test
  void notEveryFileStaysOpen(@TempDir Path folder) throws IOException {
    Disk real = new FolderDisk(folder, new OpenFiles(() -> 20));
    tables = new ObjectTables(new TableRoom(real, () -> spareBytes, SMALL));
    survey = new ModelObjects(random, 16_000);
    survey.observe(survey.stars, 2);
    tend();

    assertThat(real.list()).hasSizeGreaterThan(50);
    assertThat(OpenFilesTest.descriptorsUnder(folder)).as("open files").isBetween(1L, 20L);
  }

  private ObjectTables open(Sizes sizes) {
    return new ObjectTables(new TableRoom(disk, () -> spareBytes, sizes));
  }

  private long[] someStars(int oneIn) {
    return Arrays.stream(survey.stars).filter(_ -> random.nextInt(oneIn) == 0).toArray();
  }

  /** Stars come into view as the survey goes on, and some are reported twice. */
  private void observeSome(int recipe) {
    int known = (int) Math.min(survey.stars.length, 50 + survey.store.applied());
    survey.observe(
        random
            .ints(1 << random.nextInt(7), 0, known)
            .mapToLong(it -> survey.stars[it * 7 % survey.stars.length])
            .sorted()
            .toArray(),
        recipe);
  }

  private void flushAndMerge() {
    survey.store.flush();
    for (boolean merged = true; merged; ) {
      merged = survey.store.merge();
    }
  }

  private void tend() {
    TablePass pass = new TablePass(survey.at(survey.store.applied()), Ranges.wholeSky(), 0);
    while (!pass.isDone()) {
      try {
        tables.of(0).tend(survey.store, pass);
      } catch (Unavailable e) {
        excuse(e);
      }
    }
  }

  private void assertRight(long asOf, long[] ranges) {
    Map<Long, Map<String, Object>> expected = survey.expected(asOf, ranges);
    Map<Long, Map<String, Object>> got = read(asOf, ranges);
    assertThat(got.keySet()).isEqualTo(expected.keySet());
    expected.forEach((id, row) -> assertThat(got.get(id)).isEqualTo(row));
  }

  /** Each harm may cost one refusal. */
  private void excuse(Unavailable refusal) {
    assertThat(harms--).as(refusal.getMessage()).isPositive();
  }

  private Map<Long, Map<String, Object>> read(long asOf, long[] ranges) {
    Map<Long, Map<String, Object>> got = new TreeMap<>();
    Consumer<Portion> reader =
        portion -> {
          ObjectRows rows = portion.choose((_, _) -> {});
          assertWithinExtremes(portion, rows, random.nextInt(3, rows.schema().columns().size()));
          for (int row = 0; row < rows.size(); row++) {
            assertThat(got.put(rows.ids()[row], ModelObjects.valuesOf(rows, row))).isNull();
          }
        };
    try {
      for (TablePass pass = new TablePass(survey.at(asOf), ranges, 0); !pass.isDone(); ) {
        if (ranges.length > 6) {
          tables.of(0).fetch(survey.store, pass, reader);
        } else {
          tables.of(0).read(survey.store, pass, reader);
        }
      }
      return got;
    } catch (Unavailable e) {
      excuse(e);
      return read(asOf, ranges);
    }
  }

  private static void assertWithinExtremes(Portion portion, ObjectRows rows, int column) {
    Arrays.stream(rows.reals(column))
        .filter(it -> !Double.isNaN(it))
        .forEach(
            value ->
                assertThat(
                        value >= portion.extremes().lowest(column)
                            && value <= portion.extremes().highest(column))
                    .isTrue());
  }
}
