package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.TestFiles.writeSealed;
import static skytile.telescope.WatchRig.table;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.world.KnownBug;

/** Entries with no ids, whose names have other numbers beside their counter. */
class CountersTest extends WatchedInbox {
  @ParameterizedTest
  @CsvSource({
    "cam1_%s, 00001230 00001231 00001232 00001233",
    "c4d_%s, 00123456 00123457 00123458 00123459",
    "exp_%s, 00099998 00099999 00100000 00100001",
    "20270105T03%s, 1400_f0122_0006 1500_f0123_0007 1600_f0123_0008 1700_f0124_0009",
    "20270105T03%s, 1400_0006_0122 1500_0007_0123 1600_0008_0123 1700_0009_0124",
    "2027010%s, 5T235800_f7_1006 5T235900_f900_1007 6T000000_f5_1008 6T000100_f100_1009",
    "20270105_%s, g_0006 g_0007 g_0008 r_0009",
    "20270105_%s, M31_0006 M31_0007 NGC253_0008 NGC253_0009",
    "20270105T03%s, 1400_M31_0006 1500_M31_0007 1600_M31_0008 1700_COSMOS_0009",
    "f%s, 0123_0006 0123_0007 0123_0008 0124_0009",
    "%s, g_106 g_107 g_108 r_109",
    "%s, g_e8 g_e9 g_e10 r_e11",
    "%s_v01, g_0006 g_0007 g_0008 r_0009"
  })
  void theFourthWaitsUntilTheThirdIsGivenUp(String form, String parts) throws Exception {
    String[] names = parts.split(" ", -1);
    for (int at : List.of(0, 1, 3)) {
      writeSealed(inbox, form.formatted(names[at]) + ".csv", table(0, at, 0));
    }
    assertThat(rig.settle()).as(rig.output()).containsExactly(0, 1);
    assertThat(lastHold()).contains("it would overtake");
    write(inbox, form.formatted(names[2]) + ".csv.skip", "");
    assertThat(rig.settle()).as(rig.output()).containsExactly(0, 1, 3);
  }

  @ParameterizedTest
  @CsvSource({
    "20270105T%s, 055000_0299 055100_0300 195000_0012 195100_0013, 4",
    "%s, a1 a2 e8 e9, 4",
    "%s, g_0001 g_0002 g_0003 r_0001 g_0004, 5",
    "%s, g_020 r_001 r_002 r_003 r_004 r_005 r_006 r_007 r_008 r_009 g_021, 11",
    "f%s, 0123_0006 0123_0007 0130_0008, 3",
    "v%s, 0001_f0123 0002_f0130 0003_f0090, 3",
    "v%s, 0001_2213 0002_2215 0003_2217, 3",
    "v%s, 01_0007 01_0008 03_0009, 3",
    "%s, 0001_v1201 0002_v1202 0003_v1203 0004_v1206, 4",
    "20270105T03%s, 0000_img1_V0838 0100_img2_V1405, 2",
    "tile%s, 0001_030s 0002_060s 0003_030s, 3",
    "field%s, 001_exp030 002_exp060 003_exp030, 3",
    "20270105_%s, g_0006 g_0007 r_0008 z_0001, 4",
    "20270105T03%s, 1000_0678_0006 1100_0678_0007 1200_0679_0008 1300_0682_0009, 4",
    "cam1_%s, 12345678 12345680, 1",
    "c4d_%s, 20270105 20270107, 1",
    "cam1_%s, kq wz, 1"
  })
  void aCounterMayStartAgainAndAConstantIsNone(String form, String parts, int saved)
      throws Exception {
    int number = 0;
    for (String name : parts.split(" ", -1)) {
      writeSealed(inbox, form.formatted(name) + ".csv", table(0, ++number, 0));
      rig.restart();
      rig.settle();
    }
    assertThat(rig.numbers()).as(rig.output()).hasSize(saved);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%2$s_%1$04d", "%3$s_%1$04d", "f%4$d_%1$04d"})
  void aBacklogGoesInTheOrderOfItsCounterHoweverItsNamesSort(String form) throws Exception {
    SplittableRandom random = new SplittableRandom(5);
    for (int counter = 1; counter <= 9; counter++) {
      writeSealed(
          inbox, Pointing.any(random).name(form, counter, 0) + ".csv", table(0, counter, 0));
      if (counter <= 2) {
        rig.settle();
      }
    }
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2, 3, 4, 5, 6, 7, 8, 9);
  }

  @Test
  void aLaterExposureOfAnotherSeriesDoesNotFillAGap() throws Exception {
    writeSealed(inbox, "r_0003.csv", table(0, 1, 0));
    rig.settle();
    writeSealed(inbox, "g_0005.csv", table(0, 2, 0));
    writeSealed(inbox, "r_0004.csv", table(0, 3, 0));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
  }

  @Test
  void whateverTheFieldsNumberDoesAGapInTheCounterShows() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> forms = List.of("f%2$04d_%1$04d", "%1$d_field%2$d", "v2_tile_%2$d_e%1$d");
    for (int run = 0; run < 300; run++) {
      String form = "20270105T03%3$02d00_" + forms.get(run % forms.size());
      int counter = random.nextInt(1, 2000);
      int field = random.nextInt(1000, 2000);
      int stride = List.of(1, 2, 50).get(random.nextInt(3));
      List<String> sent = new ArrayList<>();
      for (int minute = 0; minute < 10; minute++) {
        int step = random.nextInt(4) == 0 ? random.nextInt(2, 40) : 1;
        counter += step;
        field += random.nextInt(2 - stride, stride + 1);
        String name = String.format(Locale.ROOT, form, counter, field, minute);
        if (minute > 0) {
          assertThat(Counters.rise(sent, name).map(rise -> rise.to() - rise.from()))
              .as("%s after %s", name, sent)
              .contains((long) step);
        }
        sent.add(name);
      }
    }
  }

  @Test
  void whateverTheTargetAndTheBandAGapInTheCounterShows() {
    SplittableRandom random = new SplittableRandom(2);
    List<String> targets = List.of("M31_g", "M31_r", "COSMOS_r", "NGC253_i", "3C273_z", "sky");
    for (int run = 0; run < 300; run++) {
      int counter = random.nextInt(1, 2000);
      List<String> sent = new ArrayList<>();
      for (int minute = 0; minute < 10; minute++) {
        int step = random.nextInt(4) == 0 ? random.nextInt(2, 20) : 1;
        counter += step;
        String target = targets.get(random.nextInt(targets.size()));
        String name =
            String.format(Locale.ROOT, "20270105T03%02d00_%s_%04d", minute, target, counter);
        if (minute > 0) {
          assertThat(Counters.rise(sent, name).map(rise -> rise.to() - rise.from()))
              .as("%s after %s", name, sent)
              .contains((long) step);
        }
        sent.add(name);
      }
    }
  }

  @Test
  @KnownBug(value = "fields-leap-holds-a-count-of-visits", fails = "127")
  void aCountOfVisitsDoesNotWaitAtAFieldsLeap() {
    List<String> sent = new ArrayList<>();
    for (String name :
        "v0001_f0123 v0002_f0124 v0003_f0125 v0004_f0126 v0005_f0140".split(" ", -1)) {
      assertGoes(sent, name);
    }
  }

  /** The arguments of each form are the counter, the band, the target, the field and the date. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "e%d",
        "%d_%s_%s",
        "%04d_f%4$04d",
        "%2$s_%1$03d",
        "%2$s_%1$03d_%3$s",
        "%2$s%1$05d",
        "%2$s_e%1$d",
        "%2$s_%1$04d_v01",
        "%2$s_%1$04d_300s",
        "%2$s_%1$04d_f%4$04d",
        "%3$s_%2$s_%1$04d",
        "cam1_%2$s_%1$04d",
        "f%4$04d_%1$04d",
        "%2$s_f%4$d_%1$03d",
        "%5$d_%3$s_%1$03d",
        "%5$d_field%4$d_exp%1$04d"
      })
  void oneCounterWaitsAtEachGapAndNowhereElse(String form) {
    SplittableRandom random = new SplittableRandom(3);
    for (int run = 0; run < 20; run++) {
      List<String> sent = new ArrayList<>();
      int counter = List.of(0, 90, 500).get(run % 3);
      int field = 0;
      boolean fieldCounts = form.startsWith("f") || form.contains("_field");
      for (int at = 0; at < 45; at++) {
        int date = 20270105 + at / 30;
        boolean startsAgain = at == 30 && run % 2 == 0 && form.startsWith("%5");
        counter = startsAgain ? 1 : counter + 1;
        Pointing pointing = Pointing.any(random);
        if (at > 1 && !startsAgain) {
          assertAwaits(sent, pointing.name(form, counter + random.nextInt(1, 9), date), counter);
        }
        String name = pointing.name(form, counter, date);
        if (at > 1 && fieldCounts && pointing.field > field + 1) {
          // A leading field that has only ever risen by 1 looks just like a count of visits.
          assertAwaits(sent, name, field + 1L);
          sent.add(name);
        } else {
          assertGoes(sent, name);
        }
        fieldCounts &= at == 0 || pointing.field == field + 1;
        field = pointing.field;
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "%2$s_%1$04d, %2$s",
    "%2$s%1$03d, %2$s",
    "%2$s_e%1$d, %2$s",
    "%2$s_%1$d, %2$s",
    "%2$s_%1$04d_v01, %2$s",
    "%2$s_%1$04d_%3$s, %2$s",
    "cam1_%2$s_%1$04d, %2$s",
    "%5$d_%3$s_%1$03d, %3$s",
    "%3$s_%2$s_%1$04d, %2$s",
    "%3$s_%2$s_%1$04d, %3$s",
    "%3$s_%2$s_%1$04d, %2$s%3$s"
  })
  void aCounterForEachSeriesNeverWaits(String form, String series) {
    SplittableRandom random = new SplittableRandom(4);
    for (int run = 0; run < 20; run++) {
      List<String> sent = new ArrayList<>();
      Map<String, Integer> counters = new HashMap<>();
      while (sent.size() < 100) {
        Pointing pointing = Pointing.any(random);
        for (int left = random.nextInt(1 + run); left >= 0; left--) {
          int counter = counters.merge(pointing.name(series, 0, 0), 1, Integer::sum);
          assertGoes(sent, pointing.name(form, counter, 20270105));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "g_0001 g_0002 g_0003 r_0001, g_0005, 4",
    "g_0002 g_0003 r_0004 r_0005 r_0001 r_0002, g_0004, 3",
    "g_0001 g_0002 g_0003 g_0001 r_0002, g_0004, 3",
    "COSMOS_0005 COSMOS_0006 M33_0007, M31_0009, 8",
    "f122_0006 f123_0007, f124_0009, 8",
    "f123_0007, f130_0009, 8",
    "v1_f0101 v2_f0102 v3_f0103, v5_f0104, 4",
    "v0001_p1 v0002_p2, v0004_p3, 3",
    "v0001_p1 v0002_p2 v0003_p3, v0005_p4, 4",
    "v0001_2213 v0002_2214 v0003_2215, v0005_2216, 4",
    "v0001_101 v0002_102 v0003_103, v0004_105, 104",
    "20270105_f0102_v0001, 20270105_f0104_v0002, 103",
    "20270105T030000_v1202_f0102 20270105T030100_v1203_f0103, 20270105T030300_v1204_f0105, 104",
    "20270105T030000_f0003_v1203 20270105T030100_f0004_v1204, 20270105T030300_f0006_v1205, 5",
    "f6 f7, f9, 8",
    "v0006_0123 v0007_0123, v0009_0124, 8",
    "0006_1 0006_2 0007_1, 0009_2, 8"
  })
  void theMissingNumberIsNamed(String sent, String name, long missing) {
    assertAwaits(List.of(sent.split(" ", -1)), name, missing);
  }

  @Test
  @KnownBug(value = "late-entry-overtaken-at-a-hidden-gap", fails = "7 gaps are hidden")
  void aGapShowsWhereItsNameCouldAlsoBeSound() {
    List<List<String>> hidden =
        Stream.of(
                "g_5 g_6 g_7 r_9",
                "g_107 r_109",
                "f123_0007 f124_0009",
                "f0138_v0281 f0139_v0283",
                "v0001_2213 v0003_2214",
                "v1_f0121 v3_f0122",
                "20270105_g_0001 20270105_g_0002 20270105_r_0003"
                    + " 20270106_g_0001 20270106_g_0002 20270106_r_0004")
            .map(names -> List.of(names.split(" ", -1)))
            .filter(names -> goes(names.subList(0, names.size() - 1), names.getLast()))
            .toList();
    assertThat(hidden).as("%d gaps are hidden", hidden.size()).isEmpty();
  }

  private static boolean goes(List<String> sent, String name) {
    return awaited(sent, name).isEmpty() && hasCounter(sent, name);
  }

  private static boolean hasCounter(List<String> sent, String name) {
    return Counters.rise(sent, name).isPresent() || Counters.mayCount(sent, name);
  }

  private static void assertAwaits(List<String> sent, String name, long missing) {
    assertThat(awaited(sent, name)).as("%s after %s", name, sent).contains(missing);
  }

  private static void assertGoes(List<String> sent, String name) {
    if (!sent.isEmpty()) {
      assertThat(awaited(sent, name)).as("%s after %s", name, sent).isEmpty();
      assertThat(hasCounter(sent, name)).as("%s has a counter after %s", name, sent).isTrue();
    }
    sent.add(name);
  }

  private static Optional<Long> awaited(List<String> sent, String name) {
    return Counters.rise(sent, name)
        .filter(rise -> rise.expected(List.of()) < rise.to())
        .map(rise -> rise.expected(List.of()));
  }

  private record Pointing(char band, String target, int field) {
    static Pointing any(SplittableRandom random) {
      return new Pointing(
          "gri".charAt(random.nextInt(3)),
          List.of("COSMOS", "ELAIS", "M31", "3C273", "NGC1300").get(random.nextInt(5)),
          random.nextInt(120, 130));
    }

    String name(String form, int counter, int date) {
      return String.format(Locale.ROOT, form, counter, band, target, field, date);
    }
  }
}
