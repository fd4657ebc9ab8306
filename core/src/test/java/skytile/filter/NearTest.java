package skytile.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.alert.AlertColumns;
import skytile.catalog.CatalogLabel;
import skytile.catalog.CatalogShelf;
import skytile.catalog.Catalogs;
import skytile.catalog.TestCatalogs;
import skytile.sky.Position;
import skytile.world.BadInput;
import skytile.world.SimulatedDisk;
import skytile.world.Unavailable;

class NearTest {
  /** The alerts lie 0, 3.6, 36 and 3,600 arcsec north of the first galaxy. */
  private static final List<Position> PLACES =
      Stream.of(0, 0.001, 0.01, 1.0).map(dec -> new Position(10, dec.doubleValue())).toList();

  private final SimulatedDisk disk = new SimulatedDisk(1);

  /** It caches nothing, so each search shows as a read. */
  private final CatalogShelf shelf = new CatalogShelf(disk, 0);

  private final List<CatalogLabel> labels =
      List.of(
          TestCatalogs.add(
              shelf,
              "gal",
              """
              ra,dec,radius,z,id
              10,0,1,0.1,7
              10,0,5,0.2,8
              10,0.5,2000,,9
              """),
          TestCatalogs.add(shelf, "select", "ra,dec\n10,1\n"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "near(gal, 0)|{0}",
        "near(GAL, 2 * 2)|{0, 1}",
        "NOT near(gal, 4)|{2, 3}",
        "near(gal, 4) IS NULL|{}",
        "near(gal) AND gal.id = 7|{0}",
        "near(gal) AND gal.id IN (8, 9)|{1, 2, 3}",
        "gal.z = 0.1 AND near(gal, 40)|{0, 1, 2}",
        "gal.z IS NULL AND near(gal)|{2, 3}",
        "gal.id IS NULL OR near(gal, 4) AND FALSE|{2, 3}",
        "near(gal, 40) AND gal.separationArcsec BETWEEN 3.59 AND 3.61|{1}",
        "near(gal, 40) AND NOT gal.SEPARATIONARCSEC > 1 AND near(gal, 40.0)|{0}",
        "near(gal, 1) OR near(gal, 4)|{0, 1}",
        "NOT (near(gal, 1) AND gal.z = 0.1)|{1, 2, 3}",
        "(near(gal, 1) AND TRUE) OR gal.z IS NULL|{0, 1, 2, 3}",
        "(gal.z = 0.1 AND TRUE) OR near(gal, 1)|{0}",
        "NOT near(gal, 1) AND gal.z IS NULL|{1, 2, 3}",
        "near(gal, 8) AND gal.id = 7|{0, 1}",
        "coalesce(gal.radius, 3) = 3 AND (near(gal, 1)) IS NOT TRUE|{1, 2, 3}",
        "near(gal) AND NOT near(select, 1)|{0, 1, 2}",
        "near(select, 1e9) AND select.dec - dec > 0.5|{0, 1, 2}",
        "TRUE IN (FALSE, near(gal, 4)) AND gal.z > 0|{0, 1}",
      })
  void aConditionMeansWhatTheManualSaysHereAndAsAScreen(String where, String rows) {
    Filter filter = parse(where);
    assertThat(filter.passing(alerts())).hasToString(rows);
    assertThat(Screen.of(filter).orElseThrow().compile(shelf).passing(alerts())).hasToString(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "near(gals, 3)|The catalogs are gal, select",
        "near(flux, 3)|flux is no catalog",
        "near(gal.z, 3)|gal.z is no catalog",
        "near('gal', 3)|no quotes",
        "near(gal, 1, 2)|is written near(catalog, arcsec)",
        "near()|cannot have this kind",
        "near(gal, -1)|must be 0 or more",
        "near(gal, 1 / 0)|finite",
        "near(gal, flux)|not fields",
        "near(select)|has no radius",
        "gal > 1|gal is a catalog",
        "gal.z > 1|exactly one such call, and there are 0",
        "gal.z > 1 AND near(gal) AND near(gal, 1)|exactly one such call, and there are 2",
        "near(gal) AND gal.redshift > 1|It has ra, dec, radius, z, id and separationArcsec",
        "near(gal) AND gal.z.z > 1|no such column",
      })
  void aMistakeIsNamed(String where, String words) {
    assertThatThrownBy(() -> parse(where)).isInstanceOf(BadInput.class).hasMessageContaining(words);
  }

  @Test
  void matchesNeedOneCallOfEachCatalog() {
    assertThatThrownBy(() -> new Matching(Optional.of(parse("near(gal) OR near(gal, 1)"))))
        .hasMessageContaining("exactly one near() of each");
  }

  @Test
  void filtersOfManyDistancesShareOneSearchAndAllFitInTheIndex() {
    AlertColumns alerts = alerts();
    var _ = parse("near(gal, 1)").passing(alerts);
    long reads = disk.reads();
    FilterIndex index = new FilterIndex();
    for (int step = 1; step <= 300; step++) {
      assertThat(parse("near(gal, " + step * 0.025 + ")").passing(alerts).get(0)).isTrue();
      Filter filter = parse("near(gal, " + step * 0.025 + ") AND gal.z < 1 AND gal.id > 0");
      assertThat(index.hasRoomFor(filter)).isTrue();
      var _ = index.add(filter);
    }
    assertThat(disk.reads()).isEqualTo(reads);
  }

  @Test
  void alertsThatAreDecodedAgainAreNotSearchedAgain() {
    CatalogShelf cached = new CatalogShelf(disk, 1 << 20);
    Filter filter = Where.parse("near(gal, 4)", List.of(), new Catalogs(labels, cached));
    Object sheet = new Object();
    assertThat(filter.passing(alerts().knownAs(sheet))).hasToString("{0, 1}");

    // Other places under the same identity show where the answer comes from.
    AlertColumns others = Batches.at(PLACES.reversed(), new SplittableRandom(1));
    assertThat(filter.passing(others.knownAs(sheet))).hasToString("{0, 1}");
    assertThat(filter.passing(others.knownAs(new Object()))).hasToString("{2, 3}");
  }

  @ParameterizedTest
  @CsvSource({"NOT near(gal)", "near(gal) AND gal.id = 7"})
  void aLostCatalogStopsOnlyTheFiltersThatReadIt(String where) {
    FilterIndex index = new FilterIndex();
    Filter lacking = parse(where);
    FilterIndex.Entry first = index.add(lacking);
    FilterIndex.Entry plain = index.add(parse("dec > 0.005"));
    disk.wipe();

    Sifted sifted = index.sieve().sift(alerts());
    assertThat(sifted.rows(plain)).containsExactly(2, 3);
    assertThat(sifted.isBroad(first)).isTrue();
    assertThatThrownBy(() -> lacking.passing(alerts())).isInstanceOf(Unavailable.class);
  }

  @Test
  void theSiftPassesWhatEachFilterPassesAlone() {
    SplittableRandom random = new SplittableRandom(3);
    String csv =
        IntStream.range(0, 2000)
            .mapToObj(row -> random.nextDouble() + "," + random.nextDouble() + ",30," + row % 5)
            .collect(Collectors.joining("\n", "ra,dec,radius,n\n", ""));
    CatalogShelf cached = new CatalogShelf(disk, 1 << 20);
    Catalogs catalogs = new Catalogs(List.of(TestCatalogs.add(cached, "c", csv)), cached);
    List<String> tails = List.of("", " AND c.n = 2", " AND c.n > 2 AND flux > 1", " OR flags = 1");
    List<Where> filters =
        IntStream.range(0, 80)
            .mapToObj(
                n ->
                    (n % 3 == 0 ? "NOT " : "")
                        + "near(c"
                        + (n % 7 == 0 ? "" : ", " + 2 * n)
                        + ")"
                        + tails.get(n % 4))
            .map(text -> Where.parse(text, List.of(), catalogs))
            .toList();
    List<Position> places =
        Stream.generate(() -> new Position(random.nextDouble(), random.nextDouble()))
            .limit(5000)
            .toList();
    FilterIndex index = new FilterIndex();
    List<FilterIndex.Entry> entries = filters.stream().map(index::add).toList();
    Sifted sifted = index.sieve().sift(Batches.at(places, new SplittableRandom(4)));
    for (int n = 0; n < filters.size(); n++) {
      AlertColumns afresh = Batches.at(places, new SplittableRandom(4));
      assertThat(sifted.rows(entries.get(n)))
          .as("filter %s", n)
          .isEqualTo(filters.get(n).passing(afresh).stream().toArray());
    }
  }

  private Filter parse(String where) {
    return Where.parse(where, List.of(), new Catalogs(labels, shelf));
  }

  private static AlertColumns alerts() {
    return Batches.at(PLACES, new SplittableRandom(1));
  }
}
