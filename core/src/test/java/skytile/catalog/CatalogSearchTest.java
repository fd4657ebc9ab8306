package skytile.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Column;
import skytile.sky.AwkwardSky;
import skytile.sky.Position;
import skytile.sky.Vector;
import skytile.world.BadInput;
import skytile.world.SimulatedDisk;
import skytile.world.Unavailable;

class CatalogSearchTest {
  private record Ball(Position at, Vector centre, double radiusArcsec) {}

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final CatalogShelf shelf = new CatalogShelf(disk, 1 << 20);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 9, 513, 3000, 6000})
  void findsTheRowThatTestingAllFinds(int size) {
    SplittableRandom random = new SplittableRandom(size);
    List<Ball> rows = rows(size, random);
    String hash = add(rows).hash();
    for (double reach : new double[] {0, 3, 120, 20_000, 700_000, CatalogSearch.OWN_RADII}) {
      CatalogSearch search = new CatalogSearch(shelf, hash, reach);
      Position last = rows.getFirst().at();
      for (int round = 0; round < 600; round++) {
        // Most directions are close to the last, as those of alerts are.
        last = near(round % 8 == 0 ? rows.get(random.nextInt(size)).at() : last, random);
        Vector sought = last.vector();
        long place = search.nearest(sought);
        int row = place == CatalogSearch.NOWHERE ? -1 : search.row(place);
        assertThat(row).as("%s within %s", sought, reach).isEqualTo(nearest(rows, sought, reach));
        if (row >= 0) {
          assertThat(search.separationArcsec())
              .isEqualTo(rows.get(row).centre().separationArcsec(sought));
          assertThat(search.bits(place, 3)).isEqualTo(row);
        }
      }
    }
  }

  @Test
  void aFlippedBitOrALostFileGivesTheRightRowOrNoAnswerUntilItIsFetchedAgain() {
    SplittableRandom random = new SplittableRandom(7);
    List<Ball> rows = rows(1500, random);
    CatalogLabel label = add(rows);
    for (int round = 0; round < 20; round++) {
      SimulatedDisk copy = new SimulatedDisk(round);
      new CatalogShelf(copy, 0).fill(label.hash(), shelf::read);
      CatalogShelf hurt = new CatalogShelf(copy, 1 << 20);
      assertThat(round % 4 == 0 ? copy.loseFile() : copy.flipBit()).isTrue();
      assertThatThrownBy(() -> checkAll(hurt, label, rows)).isInstanceOf(Unavailable.class);
      assertThatThrownBy(() -> hurt.requirePresent(label)).isInstanceOf(Unavailable.class);

      hurt.fill(label.hash(), shelf::read);
      copy.powerCut();
      checkAll(new CatalogShelf(copy, 1 << 20), label, rows);
    }
  }

  @Test
  void aFileWithOtherBytesThanItsNameIsRefused() {
    String hash = CatalogShelf.hashOf(new byte[] {1});
    assertThatThrownBy(() -> shelf.put(hash, new byte[] {2})).isInstanceOf(BadInput.class);
    assertThat(disk.list()).isEmpty();
  }

  /** A lost catalogue is mended by adding its table again, perhaps with a later release. */
  @Test
  void aTableAlwaysHasTheSameHash() {
    String csv =
        IntStream.range(0, 2000)
            .mapToObj(row -> row * 7 % 360 + "," + (row % 179 - 89) + "," + row + "\n")
            .collect(Collectors.joining("", "ra,dec,n\n", ""));
    assertThat(TestCatalogs.add(shelf, "c", csv).hash())
        .isEqualTo("f790601b8217424f6e920d2b2f1e510bdcce653165dd7284d7e17b0fc007dd48");
  }

  @Test
  void columnsOfNumbersAreKeptWithTheirTypesUnderNamesThatAFilterCanUse() {
    CatalogLabel label =
        TestCatalogs.add(
            shelf,
            "c",
            """
            name,ra,dec,g-r,2mass,agn,late,row
            007,-1,2,1,9007199254740993,true,1,5
            M31,3,4,0.5,,false,x,6
            """);
    assertThat(Column.format(label.columns()))
        .isEqualTo("ra:double,dec:double,g_r:double,c2mass:long,agn:long,row_2:long");
    CatalogSearch search = new CatalogSearch(shelf, label.hash(), 1);
    long first = search.nearest(Vector.of(359, 2));
    assertThat(Double.longBitsToDouble(search.bits(first, 0))).isEqualTo(359);
    assertThat(Double.longBitsToDouble(search.bits(first, 2))).isEqualTo(1);
    assertThat(search.bits(first, 3)).isEqualTo(9007199254740993L);
    assertThat(search.bits(search.nearest(Vector.of(3, 4)), 3)).isEqualTo(Long.MIN_VALUE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ra,dec;|has no rows",
        "ra,z;1,2|dec",
        "ra,dec;1,2;3,91|dec is 91.0",
        "ra,dec;1,2;,3|ra is empty",
        "ra,dec,radius;1,2,-1|radius is -1.0"
      })
  void aBadTableIsRefusedBeforeAnyFileIsMade(String lines, String words) {
    assertThatThrownBy(() -> TestCatalogs.add(shelf, "c", lines.replace(';', '\n')))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(words);
    assertThat(disk.list()).isEmpty();
  }

  private static void checkAll(CatalogShelf shelf, CatalogLabel label, List<Ball> rows) {
    CatalogSearch search = new CatalogSearch(shelf, label.hash(), 1);
    for (Ball row : rows) {
      assertThat(
              rows.get(search.row(search.nearest(row.centre())))
                  .centre()
                  .chordSquared(row.centre()))
          .isZero();
    }
  }

  private CatalogLabel add(List<Ball> rows) {
    StringBuilder csv = new StringBuilder("ra,dec,radius,n\n");
    for (int row = 0; row < rows.size(); row++) {
      Ball ball = rows.get(row);
      csv.append(ball.at().raDeg() + "," + ball.at().decDeg() + ",");
      csv.append(ball.radiusArcsec() + "," + row + "\n");
    }
    return TestCatalogs.add(shelf, "c", csv.toString());
  }

  /**
   * Clumps at every scale. In a large table, more rows than a page holds share the first's place.
   */
  private static List<Ball> rows(int size, SplittableRandom random) {
    List<Ball> rows = new ArrayList<>();
    while (rows.size() < size) {
      int kind = rows.isEmpty() ? 0 : random.nextInt(8);
      Position at =
          switch (kind) {
            case 0, 1 -> AwkwardSky.anywhere(random);
            case 2 -> rows.getFirst().at();
            default -> near(rows.get(random.nextInt(rows.size())).at(), random);
          };
      double radius = random.nextInt(10) == 0 ? Double.NaN : 1 / Math.pow(random.nextDouble(), 1.5);
      rows.add(new Ball(at, at.vector(), radius));
    }
    return rows;
  }

  private static Position near(Position at, SplittableRandom random) {
    if (random.nextInt(5) == 0) {
      return at;
    }
    double step = Math.pow(10, random.nextDouble(-8, 0));
    Vector from = at.vector();
    return new Vector(
            from.x() + step * random.nextGaussian(),
            from.y() + step * random.nextGaussian(),
            from.z() + step * random.nextGaussian())
        .position();
  }

  private static int nearest(List<Ball> rows, Vector sought, double reach) {
    int best = -1;
    double least = Double.POSITIVE_INFINITY;
    for (int row = 0; row < rows.size(); row++) {
      double apart = rows.get(row).centre().chordSquared(sought);
      if (apart < least
          && apart
              <= Vector.chordSquaredOf(
                  reach == CatalogSearch.OWN_RADII ? rows.get(row).radiusArcsec() : reach)) {
        best = row;
        least = apart;
      }
    }
    return best;
  }
}
