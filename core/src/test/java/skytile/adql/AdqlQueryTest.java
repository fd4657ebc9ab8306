package skytile.adql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.DoublePredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.exposure.Column;
import skytile.filter.ObjectFilter;
import skytile.filter.ObjectNames;
import skytile.sky.Healpix;
import skytile.sky.Vector;
import skytile.world.BadInput;

class AdqlQueryTest {
  /** Each is a keyword of some dialect of SQL. */
  private static final List<String> DECLARED =
      List.of("value", "limit", "group", "count", "distance", "interval", "time", "N");

  private static final ObjectSchema SCHEMA =
      ObjectSchema.of(
          DECLARED.stream().map(it -> new Column(it, Column.Type.LONG, false)).toList());
  private static final ObjectNames NAMES = new ObjectNames(SCHEMA, Optional.empty());
  private static final TapSchema TABLES = new TapSchema(SCHEMA);

  /** Round RA 0. */
  private static final long[] IDS =
      IntStream.range(0, 400)
          .mapToLong(n -> Healpix.index(29, (359 + n % 20 * 0.1) % 360, n * 0.005 - 1))
          .toArray();

  /** Every other cell is the row's number, modulo 6. */
  private static final ObjectRows ROWS =
      new ObjectRows(
          SCHEMA,
          IDS.length,
          column ->
              column == ObjectSchema.OBJECT_ID
                  ? IDS
                  : LongStream.range(0, IDS.length).map(row -> row % 6).toArray());

  private static List<List<Object>> run(String adql) {
    AdqlQuery query = new AdqlQuery(adql, TABLES);
    ObjectRows rows = query.metadata().orElseGet(() -> objects(query));
    var values = query.values(rows);
    return IntStream.range(0, rows.size())
        .mapToObj(row -> values.stream().map(column -> column.apply(row)).toList())
        .toList();
  }

  private static ObjectRows objects(AdqlQuery query) {
    BitSet chosen = new BitSet();
    chosen.set(0, IDS.length);
    query.where().ifPresent(where -> new ObjectFilter(NAMES, where).narrow(ROWS, chosen));
    return ROWS.select(chosen.stream().toArray());
  }

  private static List<Object> column(String adql) {
    return run(adql).stream().map(List::getFirst).toList();
  }

  private static List<Long> atDistance(DoublePredicate deg) {
    Vector centre = Vector.of(0.1, -0.2);
    return Arrays.stream(IDS)
        .filter(id -> deg.test(centre.separationArcsec(Healpix.centreVector(id)) / 3600))
        .boxed()
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 = CONTAINS(POINT('ICRS', ra, dec), CIRCLE('ICRS', 0.1, -0.2, 0.5))",
        "contains(point('', o.RA, objects.\"DEC\"), circle('', +.1, -2e-1, 30/60.)) = 1",
        "CONTAINS(POINT(ra, dec), CIRCLE(POINT(0.1, -0.2), 0.5)) > 0",
        "CONTAINS(POINT(NULL, 0.1, -0.2), CIRCLE(NULL, ra, dec, 0.5)) <> 0",
        "NOT 0 = CONTAINS(POINT(ra, dec), CIRCLE(360.1, -0.2, 0.5))",
        "DISTANCE(POINT('ICRS', ra, dec), POINT('ICRS', 0.1, -0.2)) < 0.5",
        "1 - 0.5 >= (DISTANCE(0.1, -0.2, ra, dec))",
        "DISTANCE(ra, dec, -359.9, -0.2) BETWEEN 0 AND 0.5 AND nNights >= 0",
        "3600 * DISTANCE(ra, dec, 0.1, -0.2) < 1800",
        "DISTANCE(ra, dec, 0.1, -0.2) * 60.0 <= 30"
      })
  void eachWayToWriteAConeFindsItsObjectsAndSkipsTheRestOfTheSky(String condition) {
    String adql = "SELECT objectId FROM objects AS o WHERE ";
    assertThat(column(adql + condition))
        .hasSizeBetween(50, 100)
        .isEqualTo(atDistance(deg -> deg < 0.5));
    assertThat(column(adql + "NOT (" + condition + ")")).isEqualTo(atDistance(deg -> deg > 0.5));
    String where = new AdqlQuery(adql + condition, TABLES).where().orElseThrow();
    long[] cover = new ObjectFilter(NAMES, where).cover();
    long covered =
        IntStream.range(0, cover.length / 2).mapToLong(n -> cover[2 * n + 1] - cover[2 * n]).sum();
    assertThat(covered).isLessThan(Healpix.cellCount(29) / 10_000);
  }

  @Test
  void aBoundOnADistanceAgreesWithTheSelectedDistanceToTheLastBit() {
    String distance = "DISTANCE(ra, dec, 0.1, -0.2)";
    List<Object> all = column("SELECT " + distance + " FROM objects");
    for (Object rim : all.subList(0, 20)) {
      String adql = "SELECT " + distance + " FROM objects WHERE " + distance;
      assertThat(column(adql + " <= " + rim)).contains(rim);
      assertThat(column(adql + " < " + rim)).doesNotContain(rim);
    }
    assertThat(run("SELECT ra FROM objects WHERE " + distance + " < -1")).isEmpty();
    assertThat(run("SELECT ra FROM objects WHERE -1 * " + distance + " < 0.1")).hasSize(400);
    assertThat(run("SELECT ra FROM objects WHERE 0 * " + distance + " < 0.1")).hasSize(400);
    assertThat(run("SELECT ra FROM objects WHERE " + distance + " < DISTANCE(ra, dec, 180, 0)"))
        .hasSize(400);
  }

  @Test
  void theSelectListHasExpressionsAliasesAndExactIds() {
    String adql =
        """
        select all top 7 OBJECTID, objectId - 1 "a ""b""\", lastband, 2 - -nNights, -- a remark
          MOD(nNights + 1, 4) AS m, DEGREES(PI() / 2), sqrt(-1), ra, ra
        from OBJECTS where objectId in (%s, '%s') order by m desc, 2, ra;
        """
            .formatted(IDS[5], IDS[5] + 1);
    AdqlQuery query = new AdqlQuery(adql, TABLES);
    assertThat(query.columns().stream().map(it -> it.name() + ":" + it.datatype()))
        .containsExactly(
            "objectId:long",
            "a \"b\":long",
            "lastBand:char",
            "expr:long",
            "m:long",
            "expr_2:double",
            "expr_3:double",
            "ra:double",
            "ra_2:double");
    assertThat(query.top()).isEqualTo(7);
    assertThat(query.orderBy())
        .contains("((\"nNights\" + 1) % (4)) DESC, \"objectId\" - 1, \"ra\"");
    assertThat(run(adql)).hasSize(1);
    List<Object> row = run(adql).getFirst();
    assertThat(row).startsWith(IDS[5], IDS[5] - 1, "y", 7L, 2L, 90.0, null);
    assertThat((Double) row.getLast()).isCloseTo(359.5, within(1e-6));
  }

  @Test
  void aDeclaredColumnMayHaveAKeywordsName() {
    for (String name : DECLARED) {
      String adql = "SELECT @, o.@ x, @ + 1 FROM objects o WHERE @ = 5 ORDER BY @";
      assertThat(run(adql.replace("@", name))).hasSize(66).containsOnly(List.of(5L, 5L, 6L));
    }
  }

  @Test
  void theMetadataIsFilteredAndOrderedByText() {
    String columns = "SELECT column_name FROM tap_schema.COLUMNS WHERE ";
    assertThat(column(columns + "table_name = 'objects' ORDER BY column_index"))
        .hasSameSizeAs(SCHEMA.columns())
        .startsWith("objectId", "ra", "dec")
        .contains("\"value\"", "limit");
    assertThat(column(columns + "column_name LIKE 'n__' ORDER BY 1 DESC"))
        .containsExactly("n_z", "n_y", "n_u", "n_r", "n_i", "n_g");
    assertThat(column(columns + "unit IS NOT NULL AND columns.unit NOT IN ('nJy', 'd', 'pc')"))
        .containsExactly("ra", "dec");
    assertThat(column(columns + "column_name BETWEEN 'rb' AND 'rz' AND \"size\" IS NULL"))
        .containsExactly("rise30", "rise180");
    assertThat(column(columns + "ucd = 'x'' OR 1=1 --' OR ucd LIKE '*'")).isEmpty();
    assertThat(column("SELECT lastBand FROM objects WHERE lastBand > 'r' AND lastBand <= 'y'"))
        .containsOnly("u", "y");
    assertThat(column("SELECT lastBand FROM objects WHERE lastBand NOT IN ('r', 'V')"))
        .containsOnly("u", "g", "i", "z", "y");
    assertThat(run("SELECT * FROM TAP_SCHEMA.keys WHERE key_id = 'a' ORDER BY 1")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT DISTINCT lastBand FROM objects | DISTINCT is not supported
          SELECT COUNT(DISTINCT ra) FROM objects | DISTINCT is not supported
          SELECT lastBand, COUNT(*) FROM objects GROUP BY lastBand | GROUP BY is not supported
          SELECT ra, COUNT(*) FROM objects | COUNT beside a column
          SELECT AVG(ra) FROM objects | function AVG is not supported
          SELECT * FROM objects a LEFT JOIN objects b ON a.ra = b.ra | JOIN is not supported
          SELECT * FROM objects a, objects b | JOIN of several tables is not supported
          SELECT * FROM (SELECT * FROM objects) AS a | subquery
          SELECT ra FROM objects UNION SELECT ra FROM objects | UNION is not supported
          SELECT * FROM objects LIMIT 5 | LIMIT (write SELECT TOP n) is not supported
          SELECT * FROM objects OFFSET 5 | OFFSET is not supported
          DROP TABLE objects | DROP is not supported
          SELECT * FROM objects; DROP TABLE objects | >>>DROP
          SELECT * FROM objects WHERE 1=CONTAINS(POINT(ra,dec), POLYGON(1,1,2,2,1,2)) | POLYGON in
          SELECT * FROM objects WHERE 1=INTERSECTS(POINT(ra,dec), CIRCLE(1,1,2)) | INTERSECTS is not
          SELECT DISTANCE(POINT('GALACTIC', 1, 2), POINT(ra, dec)) FROM objects | system GALACTIC
          SELECT DISTANCE(dec, ra, 1, 2) FROM objects | between POINT(ra, dec) and a fixed place
          SELECT CONTAINS(POINT(ra, dec), CIRCLE(1, 1, score)) FROM objects | radius depends
          SELECT DISTANCE(ra, dec, 1, 91) FROM objects | 91.0 is not within
          SELECT flux FROM objects | objects has no column flux
          SELECT x.ra FROM objects | table x is not in FROM
          SELECT * FROM alerts | no table alerts
          SELECT * FROM TAP_SCHEMA.tables WHERE table_name = 2 | table_name is a text
          SELECT ra FROM objects ORDER BY 2 | ORDER BY 2 names none
          SELECT COUNT(*) n FROM objects ORDER BY n, ra | nothing else can order
          SELECT TOP -1 ra FROM objects | syntax error
          SELECT TOP 1 top 2 ra FROM objects | TOP may be given only once
          SELECT ra FROM objects WHERE lastBand = 'r | quote is not closed
          SELECT ra FROM objects WHERE ra | not a condition
          SELECT 1 | needs FROM
          """)
  void whatIsNotSupportedIsRefusedByName(String adql, String words) {
    assertThatThrownBy(() -> run(adql)).isInstanceOf(BadInput.class).hasMessageContaining(words);
  }

  @Test
  @Timeout(20)
  void hugeAndDeepQueriesAreRefusedQuickly() {
    List<String> openings =
        List.of(
            "(",
            "abs(",
            "NOT ",
            "NOT (",
            "- ",
            "-(",
            "(ra, ",
            "ra IN (",
            "ra + ",
            "POINT(1, ",
            "a.",
            "ra BETWEEN (",
            "1 > DISTANCE(ra, dec, 1, ",
            "1 = CONTAINS(POINT(ra, dec), CIRCLE(1, 1, ");
    for (String opening : openings) {
      long open = opening.chars().map(it -> it == '(' ? 1 : it == ')' ? -1 : 0).sum();
      for (int depth : new int[] {11, 23, 500, 5000, 100_000}) {
        for (String end : List.of("", ")".repeat((int) open * depth))) {
          for (String around :
              List.of(
                  "SELECT @ FROM objects", "SELECT * FROM @", "SELECT * FROM objects WHERE @")) {
            String adql = around.replace("@", opening.repeat(depth) + "nothing" + end);
            assertThatThrownBy(() -> run(adql)).as(opening).isInstanceOf(BadInput.class);
          }
        }
      }
    }
    assertThatThrownBy(() -> run("SELECT " + "*, ".repeat(400) + "* FROM objects"))
        .hasMessageContaining("256 columns");
  }

  @Test
  void aMangledQueryIsAnsweredOrRefusedAndNeverFails() {
    String[] words =
        ("SELECT TOP 5 o . * , - ra + 1 AS x , DISTANCE ( ra , dec , 1 , 2 ) FROM objects o WHERE"
             + " NOT lastBand IN ( 'r' , 'g' ) AND ( score IS NULL OR 1 = CONTAINS ( POINT ( '' ,"
             + " ra , dec ) , CIRCLE ( 1 , 2 , 3 ) ) ) AND lastBand LIKE '%' AND ra BETWEEN 1 AND"
             + " 2e1 ORDER BY 1 DESC , x ;")
            .split(" ");
    List<String> others =
        Stream.concat(
                Stream.of(words),
                Stream.of("COUNT", "TRUE", "1e9999999999", "9".repeat(30), "|", "<"))
            .toList();
    SplittableRandom random = new SplittableRandom(1);
    int answered = 0;
    for (int round = 0; round < 5000; round++) {
      List<String> query = new ArrayList<>(List.of(words));
      for (int edits = random.nextInt(1, 3); edits > 0; edits--) {
        int at = random.nextInt(query.size());
        query.subList(at, Math.min(query.size(), at + random.nextInt(3))).clear();
        query.add(at, random.nextInt(4) == 0 ? "" : others.get(random.nextInt(others.size())));
      }
      try {
        run(String.join(" ", query));
        answered++;
      } catch (RuntimeException failure) {
        assertThat(failure).as("%s", String.join(" ", query)).isInstanceOf(BadInput.class);
      }
    }
    assertThat(answered).isBetween(50, 2500);
  }
}
