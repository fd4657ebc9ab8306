package skytile.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VisitListsTest {
  private final Cameras sky = new Cameras(150, 2);
  private final List<Square> squares = Square.near(sky.at(0, 0).vector(), Math.toRadians(2.5));
  private final CoveredExposures exposures = new CoveredExposures();

  @Test
  void aStareKeepsAllItsSquaresInTheMemoryOfThree() {
    SplittableRandom random = new SplittableRandom(1);
    int budget = 3 * 32 * 5000;
    VisitLists lists = new VisitLists(budget / 3, budget);
    for (long id = 1; id <= 5000; id++) {
      visit(id, 61_000.0 + id, 0.08, random);
      for (Square square : squares) {
        var _ = lists.of(square, id, exposures);
      }
    }
    List<List<Visits>> kept = squares.stream().map(it -> lists.of(it, 5000, exposures)).toList();

    assertThat(lists.bytes()).isLessThanOrEqualTo(budget);
    assertThat(kept.stream().flatMap(List::stream).mapToInt(it -> it.size).sum())
        .isGreaterThan(6 * 5000);
    assertThat(squares).map(it -> lists.of(it, 5000, exposures)).isEqualTo(kept);
  }

  /** Squares at the edge miss some visits, some visits come late, and squares catch up at will. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void sharingChangesNoListThatWasEverGiven(int seed) {
    record Given(List<Visits> lists, List<String> expected) {}
    SplittableRandom random = new SplittableRandom(seed);
    int budget = seed % 3 == 0 ? 100_000 : 1 << 20;
    VisitLists lists = new VisitLists(budget / 3, budget);
    List<Given> given = new ArrayList<>();
    for (long id = 1; id <= 900; id++) {
      boolean isLate = seed % 2 == 0 && random.nextInt(100) == 0;
      double dither = id > 100L * seed && random.nextInt(10) == 0 ? 1.2 : 0.01;
      visit(id, 61_000.0 + (isLate ? random.nextLong(id) : id), dither, random);
      Square square = squares.get(random.nextInt(squares.size()));
      List<Visits> alone = new VisitLists(0, 0).of(square, id, exposures);
      given.add(new Given(lists.of(square, id, exposures), describe(alone)));
      assertThat(lists.bytes()).isLessThanOrEqualTo(budget);
    }
    given.forEach(it -> assertThat(describe(it.lists)).isEqualTo(it.expected));
  }

  private static List<String> describe(List<Visits> lists) {
    return lists.stream().map(it -> it.name + ": " + Arrays.hashCode(contents(it))).toList();
  }

  private static int[] contents(Visits list) {
    return IntStream.range(0, list.size)
        .map(at -> list.limit(at, 1).hashCode() + list.countWithin(list.ids[at], 70_000))
        .toArray();
  }

  private void visit(long id, double mjd, double dither, SplittableRandom random) {
    double east = dither * random.nextDouble(-1, 1);
    double north = dither * random.nextDouble(-1, 1);
    var coverage = sky.mosaic(2, 1.8, 0.97, east, north, 0, random);
    exposures.add(CoverageIndex.pack(Stream.of(Cameras.record(id, mjd, coverage))));
  }
}
