package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.exposure.Band;
import skytile.exposure.Chips;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.exposure.GivenCoverage;
import skytile.sky.Position;

class CoverageSearchTest {
  private static final Coverage ALL =
      Coverage.of(
          IntStream.range(0, 12)
              .mapToObj(
                  chip ->
                      new Coverage.Chip(
                          chip,
                          9,
                          List.of(
                              new Position(chip, 0),
                              new Position(chip + 1, 0),
                              new Position(chip + 1, 1),
                              new Position(chip, 1))))
              .toList());

  /** Any of the chips that lost a row kept its outline, and any of three tables came too late. */
  @Test
  void itFindsWhatWasSavedAndNothingElse() {
    List<BitSet> tables = List.of(Chips.parse("0-3"), Chips.parse("4-7"), Chips.parse("8-11"));
    Random random = new Random(1);
    for (int turn = 0; turn < 100; turn++) {
      List<Integer> incomplete = random.ints(random.nextInt(5), 0, 12).boxed().toList();
      GivenCoverage given = new GivenCoverage(ALL, List.of(), incomplete);
      Exposure today = Exposure.blank(1, 60_000, Band.R, 0).with(given.usable());
      BitSet absent = new BitSet();
      incomplete.stream().filter(_ -> random.nextBoolean()).forEach(absent::set);
      tables.stream().filter(_ -> random.nextInt(3) == 0).forEach(absent::or);
      Coverage saved = ALL.without(absent::get);

      assertThat(CoverageSearch.find(today, given, tables, Sent.hashOf(today.with(saved))))
          .contains(saved);
      String other = Sent.hashOf(Exposure.blank(1, 60_000, Band.R, 1).with(saved));
      assertThat(CoverageSearch.find(today, given, tables, other)).isEmpty();
    }
  }
}
