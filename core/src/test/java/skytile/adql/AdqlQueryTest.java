package skytile.adql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
import skytile.filter.Mistake;
import skytile.filter.ObjectFilter;
import skytile.filter.ObjectNames;
import skytile.sky.Healpix;
import skytile.sky.Vector;
import skytile.world.BadInput;

class AdqlQueryTest {
  /** Each is a keyword of some dialect of SQL. */
  private static final List<String> DECLARED =
      List.of(
          "value", "limit", "group", "count", "distance", "interval", "time", "N", "floor", "log");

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
    TableRows table = query.metadata().orElse(new HeldRows(ROWS));
    if (query.isAggregated()) {
      return List.of(query.aggregated(table));
    }
    List<List<Object>> answer = new ArrayList<>();
    table.forEach(
        query.where(),
        query.orderBy(),
        query.top(),
        rows -> {
          var values = query.values(rows);
          IntStream.range(0, rows.size())
              .forEach(row -> answer.add(values.stream().map(it -> it.apply(row)).toList()));
        });
    return answer;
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
      String adql =
          "SELECT @, o.@ x, FLOOR(@ + 1 + LOG(1)) - 0 FROM objects o WHERE @ = 5 ORDER BY @";
      assertThat(run(adql.replace("@", name))).hasSize(66).containsOnly(List.of(5L, 5L, 6.0));
    }
  }

  /** The names collide with each other, with the table's, and with those that we make up. */
  @Test
  void aNameInOrderByIsTheColumnThatTheAnswerHasUnderThatName() {
    List<String> values = List.of("ra", "dec", "-ra", "ABS(dec)", "N", "DISTANCE(ra, dec, 0, 0)");
    List<String> names = List.of("ra", "dec", "N", "ra_2", "expr", "expr_2", "dist", "x");
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 400; round++) {
      List<String> items = new ArrayList<>(random.nextBoolean() ? List.of("*") : List.of());
      Map<String, String> aliased = new HashMap<>();
      for (int left = 4; left > 0; left--) {
        String value = values.get(random.nextInt(values.size()));
        String name = names.get(random.nextInt(names.size()));
        boolean hasAlias = random.nextBoolean() && aliased.putIfAbsent(name, value) == null;
        items.add(random.nextInt(items.size() + 1), hasAlias ? value + " AS " + name : value);
      }
      String adql = "SELECT TOP 20 " + String.join(", ", items) + " FROM objects ORDER BY ";
      List<String> answered =
          new AdqlQuery(adql + "1", TABLES).columns().stream().map(TapColumn::name).toList();
      assertThat(answered).doesNotHaveDuplicates().containsAll(aliased.keySet());
      for (String name : names.stream().filter(answered::contains).toList()) {
        int at = answered.indexOf(name);
        List<List<Object>> rows = run(adql + (round % 2 == 0 ? name : "(" + name + ")") + " DESC");
        assertThat(rows).as(adql + name).isEqualTo(run(adql + (at + 1) + " DESC"));
        if (aliased.containsKey(name)) {
          assertThat(rows.stream().map(row -> row.get(at)).toList())
              .as(adql + name)
              .isEqualTo(
                  column("SELECT TOP 20 " + aliased.get(name) + " FROM objects ORDER BY 1 DESC"));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ROUND(2.5), ROUND(-2.5), ROUND(1.005, 2), ROUND(1250, -2), ROUND(7, 1) | 3.0, -3.0, 1.01, 1300, 7
          TRUNCATE(0.29, 2), TRUNCATE(-1.9), TRUNCATE(-1999, -3) | 0.29, -1.0, -1000
          FLOOR(-0.5), CEILING(0.5), FLOOR(9007199254740993) | -1.0, 1.0, 9007199254740993
          ROUND(9223372036854775807, -1), ROUND(1e999), LOG(0), ASIN(2) | null, Infinity, null, null
          COUNT(*), MIN(N), MAX(-N), SUM(N), AVG(N), MAX(lastBand), MIN(7) | 400, 0, 0, 996, 2.49, z, 7
          MAX(N) - MIN(N), ROUND(AVG(N * 1.0), 1), COUNT(LOG(N)) / COUNT(*), 2 | 5, 2.5, 0.8325, 2
          SUM(SQRT(-1 - N)), MIN(N % 0) + 1, COALESCE(MAX(N % 0), 9), -MAX(1 / N) | null, null, 9, -Infinity
          """)
  void functionsAndAggregatesGiveTheseValues(String values, String due) {
    assertThat(run("SELECT " + values + " FROM objects").getFirst()).hasToString("[" + due + "]");
  }

  @Test
  void randDrawsEvenlyAndEachCallAnew() {
    String adql = "SELECT COUNT(*), MIN(RAND(3)), MAX(RAND(3)) FROM objects WHERE RAND() < RAND()";
    List<Object> row = run(adql).getFirst();
    assertThat((Long) row.get(0)).isBetween(160L, 240L);
    assertThat((Double) row.get(1)).isBetween(0.0, 0.05);
    assertThat((Double) row.get(2)).isBetween(0.95, 1.0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT 1 + distance(RA, dec, 1, 91) FROM objects | distance(RA, dec, 1, 91)
          SELECT ra FROM objects WHERE dec > 0 AND MOD(nnights, 2) | dec > 0 AND MOD(nnights, 2)
          SELECT ra FROM objects o WHERE N > 1 AND o.score = NULL | o.score = NULL
          SELECT ra FROM objects WHERE N > 1 OR Dec BETWEEN 5 AND 1 | Dec BETWEEN 5 AND 1
          SELECT ra FROM objects ORDER BY 1 + round(ra, dec) | round(ra, dec)
          SELECT MAX(DEGREES(ra > 1)) FROM objects | DEGREES(ra > 1)
          SELECT cos() FROM objects | cos()
          SELECT ra FROM objects WHERE 1 = CONTAINS(POINT(ra, dec), CIRCLE(1, 95, 1)) | CONTAINS(POINT(ra, dec), CIRCLE(1, 95, 1))
          """)
  void aMistakeIsQuotedInTheUsersWords(String adql, String quoted) {
    assertThatThrownBy(() -> run(adql))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(quoted + ": ")
        .hasMessageNotContainingAny(">>>", "\"", "cone(", "separation(");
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
          SELECT ra, COUNT(*) FROM objects | ra has a value for each row
          SELECT STDDEV(ra) FROM objects | function STDDEV is not supported
          SELECT MAX(MIN(ra)) FROM objects | MIN(ra) cannot be in WHERE, or in another
          SELECT ra FROM objects WHERE ra = MAX(ra) | MAX(ra) cannot be in WHERE
          SELECT MAX(ra) - ra FROM objects | a value for each row
          SELECT ra FROM objects ORDER BY MAX(ra) | order no other rows
          SELECT SUM(lastBand) FROM objects | lastBand is a text
          SELECT MAX(lastBand) + 1 FROM objects | MAX of a text
          SELECT SUM(objectId) FROM objects | no long holds
          SELECT ra AS x, dec AS X FROM objects ORDER BY x | ambiguous
          SELECT dec AS ra FROM objects ORDER BY -ra | alias ra cannot be part
          SELECT ra FROM objects ORDER BY ra, dec, N, time, value | ORDER BY takes at most 4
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
                Stream.of(
                    "COUNT",
                    "MIN",
                    "ROUND",
                    "RAND",
                    "TRUE",
                    "1e9999999999",
                    "9".repeat(30),
                    "|",
                    "<"))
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
        assertThat(failure).as("%s", String.join(" ", query)).isNotInstanceOf(Mistake.class);
        assertThat(failure).as("%s", String.join(" ", query)).isInstanceOf(BadInput.class);
      }
    }
    assertThat(answered).isBetween(50, 2500);
  }
}
