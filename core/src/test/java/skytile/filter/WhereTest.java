package skytile.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.sky.Position;
import skytile.world.Allocation;
import skytile.world.BadInput;

class WhereTest {
  private static final AlertColumns ALERTS = Batches.of(200, new SplittableRandom(1));
  private static final long[] IDS = ALERTS.longs(AlertField.OBJECT_ID);

  @Test
  void longConditionsAndRealRemaindersAreCostly() {
    Where usual =
        Where.parse("snr > 10 AND objectId % 2 = 0 AND alertId IN (" + "1,".repeat(500) + "2)");
    assertThat(usual.isCostly()).isFalse();
    assertThat(Where.parse("flux+".repeat(100) + "1 > 0").isCostly()).isTrue();
    assertThat(usual.and(Where.parse("flux * 1e300 % 1e-300 > 0")).isCostly()).isTrue();
  }

  @Test
  void aListIsHeldOnceHoweverOftenItIsCompared() {
    String list =
        IntStream.range(1, 3000)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(",", "(objectId IN (", "))"));
    long once = Allocation.of(() -> Where.parse(list));
    String often = list + " IN (TRUE" + ",1".repeat(200) + ")";
    assertThat(Allocation.of(() -> Where.parse(often))).isLessThan(2 * once);
    assertThat(Where.parse(often).passing(ALERTS)).isEqualTo(Where.parse(list).passing(ALERTS));
  }

  @Test
  void agreesWithAPlainEvaluator() {
    for (int seed = 0; seed < 4000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      AlertColumns alerts = Batches.of(new int[] {0, 1, 32, 64, 97}[seed % 5], random);
      PlainWhere.Sample<Boolean> sample = new PlainWhere(alerts, random).condition(seed % 4);
      assertThat(Where.parse(sample.text()).passing(alerts).stream().toArray())
          .as(sample.text())
          .isEqualTo(rows(alerts, row -> Boolean.TRUE.equals(sample.at(row))));
      assertThat(Where.parse("NOT (" + sample.text() + ")").passing(alerts).stream().toArray())
          .as("NOT " + sample.text())
          .isEqualTo(rows(alerts, row -> Boolean.FALSE.equals(sample.at(row))));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          least(objectId, 1234567890123456769) = objectId ~ objectId <= 1234567890123456769
          greatest(nHistory % 0, nHistory, 3) = 3         ~ nHistory <= 3
          least(nHistory % 0, nHistory) = 3               ~ nHistory = 3
          coalesce(7 % nHistory, 1 % 0, 9) = 9            ~ nHistory = 0
          coalesce(lastLimitBand, 'r') = 'r'              ~ lastLimitBand IS NULL OR lastLimitBand = 'r'
          coalesce((rise30 > 1), TRUE)                    ~ rise30 IS NULL OR rise30 > 1
          POWER(rise30, 0) = 1                            ~ rise30 IS NOT NULL
          """)
  void functionsKeepTheKindOfTheirArguments(String text, String meaning) {
    assertThat(Where.parse(text).passing(ALERTS).stream().toArray())
        .hasSizeBetween(1, 199)
        .isEqualTo(Where.parse(meaning).passing(ALERTS).stream().toArray());
  }

  @Test
  void snrIsNullUnlessTheErrorIsAboveZero() {
    assertThat(Where.parse("flux <> 0 AND fluxErr = 0").passing(ALERTS).isEmpty()).isFalse();
    assertThat(Where.parse("fluxErr <= 0 AND snr IS NOT NULL").passing(ALERTS).isEmpty()).isTrue();
    assertThat(Where.parse("fluxErr > 0 AND snr > 1").passing(ALERTS).isEmpty()).isFalse();
  }

  @Test
  void idsCompareExactlyHoweverTheyAreWritten() {
    long id = Batches.BIG_ID + 1;
    for (String form :
        List.of("= %d", "= '%d'", "= %d.0", "IN (7, '%d')", "IN (-1, %d)", "- %d = 0", "= 0x%x")) {
      assertThat(Where.parse("objectId " + form.formatted(id)).passing(ALERTS).stream().toArray())
          .as(form)
          .isNotEmpty()
          .isEqualTo(rows(ALERTS, row -> IDS[row] == id));
    }
    assertThat(Where.parse("objectId < 99999999999999999999").passing(ALERTS).stream().toArray())
        .hasSize(200);
  }

  @Test
  void aListMayHoldAsManyIdsAsFit() {
    String ids =
        IntStream.range(0, 800)
            .mapToObj(i -> Long.toString(Batches.BIG_ID + i))
            .collect(Collectors.joining(","));
    assertThat(Where.parse("objectId IN (" + ids + ")").passing(ALERTS).stream().toArray())
        .isEqualTo(rows(ALERTS, row -> IDS[row] >= Batches.BIG_ID));
  }

  @Test
  void everyFieldCanBeNamedInAnyCaseOrInDoubleQuotes() {
    for (AlertField field : AlertField.ALL) {
      String text =
          String.format(
              Locale.ROOT,
              "%s IS NULL\r\n\n\n OR \"%S\" IS NOT NULL",
              field.fieldName(),
              field.fieldName());
      assertThat(Where.parse(text).passing(ALERTS).stream().toArray()).hasSize(200);
    }
  }

  /** The latitudes are astropy's. */
  @ParameterizedTest
  @CsvSource({"0, 0, -60.18855194691", "266.405, -28.936, 0.00008386939", "10, 89, 26.12948662143"})
  void knowsTheGalacticLatitude(double ra, double dec, String latitude) {
    AlertColumns one = Batches.at(List.of(new Position(ra, dec)), new SplittableRandom(1));
    assertThat(Where.parse("abs(galLat - " + latitude + ") < 1e-9").passing(one).stream().toArray())
        .containsExactly(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          snr > 5 AND nHistroy > 3   ~ 13 (snr > 5 AND >>>nHistroy > 3) ~ Did you mean nHistory?
          flux_err < 1               ~ 1 (         ~ Did you mean fluxErr?
          snr > 5 ADN mag < 20       ~ 9 (         ~ Did you mean AND?
          sleep(10) > 0              ~ 1 (         ~ The fields are alertId, band,
          snr > (SELECT 1)           ~ 8 (         ~ no such name
          band = r                   ~ 8 (         ~ single quotes: 'r'
          band = "r"                 ~ 8 (         ~ single quotes: 'r'
          band = 'q'                 ~ 8 (         ~ not one of u, g, r
          band = 2                   ~ 8 (         ~ a letter in single quotes
          band > 'g'                 ~ 8 (         ~ no order
          band = 'r                  ~ >>>         ~ quote is not closed
          snr == 5                   ~ 5 (         ~ write = for ==
          snr > 5 && mag < 20        ~ 9 (         ~ write AND for &&
          snr > 5 mag < 20           ~ 9 (         ~ operator, such as AND, is missing
          snr >                      ~ 6 (         ~ missing at the end
          (snr > 5                   ~ 9 (         ~ missing at the end
          snr > 5)                   ~ 8 (         ~ not expected
          1 < snr < 5                ~ 9 (         ~ not expected
          snr > 5; DROP TABLE alerts ~ 8 (         ~ not expected
          snr > flux // 2            ~ 12 (        ~ comments
          snr > 5 --3                ~ 9 (         ~ comments
          snr                        ~ 1 (         ~ not a condition
          snr > 'high'               ~ 7 (         ~ no quotes
          flux = NULL                ~ 8 (         ~ IS [NOT] NULL
          flux & 1                   ~ 8 (         ~ whole numbers
          flags & 4 + 1 = 0          ~ 13 (        ~ Add parentheses
          ra BETWEEN 350 AND 20      ~ >>>         ~ (ra >= 350 OR ra <= 20)
          ra BETWEEN 5 - 9 AND 5 + 9 ~ >>>         ~ does not wrap
          mag NOT BETWEEN 21 AND 18  ~ >>>         ~ lower bound first
          cone(10, 20)               ~ >>>         ~ cone(ra, dec, arcsec)
          cone(10, 95, 3)            ~ >>>         ~ dec is 95.0
          altitude(20, 95) > 0       ~ >>>         ~ lat is 95.0
          hoursVisible(1, 2, 91) > 0 ~ >>>         ~ minAltitude is 91.0
          hoursVisible(1, 2) > 0     ~ >>>         ~ hoursVisible(lon, lat, minAltitude)
          cone(ra, dec, 3)           ~ 6 (         ~ not fields
          detection.flux > 0         ~ 1 (         ~ as in flux > 0
          snr > 1e999999999          ~ 7 (         ~ not expected
          """)
  void aMistakeIsPointedAt(String text, String place, String advice) {
    assertThatThrownBy(() -> Where.parse(text))
        .isInstanceOf(BadInput.class)
        .hasMessageContainingAll(place, advice);
  }

  @Test
  void whatIsWithinTheLimitsRunsAndWhatIsPastThemIsRefused() {
    int deep = WhereText.MAX_NESTING;
    int many = WhereText.MAX_OPERATORS;
    for (String text :
        List.of(
            "(".repeat(deep) + "TRUE" + ") IS NOT NULL".repeat(deep),
            "abs(".repeat(deep) + "dec" + ")".repeat(deep) + " >= 0",
            "dec > -91" + " OR snr > 1".repeat(many / 2 - 1))) {
      assertThat(Where.parse(text).passing(ALERTS).stream().toArray()).hasSize(200);
    }
    for (String text :
        List.of(
            "(".repeat(8000),
            "NOT ".repeat(many + 1) + "TRUE",
            "-+".repeat(8000) + "1 > 0",
            "(".repeat(deep) + "isPrimary" + ") IN (TRUE, FALSE)".repeat(deep),
            "snr > 1" + " ".repeat(WhereText.MAX_LENGTH))) {
      assertThatThrownBy(() -> Where.parse(text)).hasMessageMatching(".*(limit|at most).*");
    }
  }

  @Test
  void anyTextIsAFilterOrAMistake() {
    String[] words =
        ("snr dec band flags isPrimary objectId 1 -2 3.5 0x1F 'r' '' '7' ( ) ( ) , AND OR NOT IN IS"
                + " NULL TRUE BETWEEN abs( cone( + - * / % & | << = <> < >= . ' \" \\ /* é \0 [ ? @"
                + " $$")
            .split(" ", -1);
    SplittableRandom random = new SplittableRandom(1);
    int accepted = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      StringBuilder text = new StringBuilder(new PlainWhere(ALERTS, random).condition(1).text());
      for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
        int at = random.nextInt(4) == 0 ? random.nextInt(text.length()) : gap(text, random);
        int end = random.nextBoolean() ? at : Math.max(at, gap(text, random));
        text.replace(at, end, " " + words[random.nextInt(words.length)]);
      }
      try {
        assertThat(Where.parse(text.toString()).passing(ALERTS).stream().toArray()).isSorted();
        accepted++;
      } catch (BadInput e) {
        assertThat(e).hasMessageStartingWith("where");
      } catch (RuntimeException e) {
        throw new AssertionError(text.toString(), e);
      }
    }
    assertThat(accepted).isBetween(100, 10_000);
  }

  private static int gap(StringBuilder text, SplittableRandom random) {
    int space = text.indexOf(" ", random.nextInt(text.length()));
    return space < 0 ? text.length() : space;
  }

  static int[] rows(AlertColumns alerts, IntPredicate passes) {
    return IntStream.range(0, alerts.size()).filter(passes).toArray();
  }
}
