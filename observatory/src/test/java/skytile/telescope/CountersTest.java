package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.TestFiles.writeSealed;
import static skytile.telescope.WatchRig.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    "f%s, 0123_0006 0123_0007 0123_0008 0124_0009"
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
}
