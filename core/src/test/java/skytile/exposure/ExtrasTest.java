package skytile.exposure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ExtrasTest {
  private static final List<Column> FOUR =
      List.of(
          new Column("ssObjectId", Column.Type.LONG, false),
          new Column("reliability", Column.Type.FLOAT, true),
          new Column("templateFlux", Column.Type.FLOAT, true),
          new Column("isDipole", Column.Type.BOOLEAN, false));

  private static Exposure plain(int size) {
    Exposure exposure = Exposure.blank(7, 61_000.5, Band.R, size);
    Arrays.setAll(exposure.keys(), row -> row);
    Arrays.setAll(exposure.ra(), row -> row * 1e-3);
    return exposure;
  }

  private static Exposure withOne(int row, int number, Column column, long bits) {
    ExtrasBuffer extras = new ExtrasBuffer();
    extras.put(row, number, column, bits);
    return plain(3).with(extras.build());
  }

  @Test
  void aRowsBytesAndItsHashNeverChange() {
    long[] bits = {-2, Float.floatToIntBits(0.5f), Float.floatToIntBits(-1f), 1};
    ExtrasBuffer extras = new ExtrasBuffer();
    for (int number : Column.inRowOrder(FOUR)) {
      extras.put(1, number, FOUR.get(number), bits[number]);
    }
    assertThat(RandomColumns.describe(extras, 1))
        .isEqualTo("01710000003f000080bf" + "0040feffffffffffffff" + "030001");
    assertThat(extras.historyEnd(1)).isEqualTo(10);
    ContentHash hash = ContentHash.of(plain(3).with(extras.build()));
    assertThat(HexFormat.of().toHexDigits(hash.high())).isEqualTo("9861a1625eefa7ce");
  }

  @Test
  void nullsAreNoContentAndEveryOtherDifferenceIs() {
    Column real = FOUR.get(1);
    Exposure nulls = plain(3).with(new ExtrasBuffer().build());
    assertThat(ExposureFile.encode(nulls)).isEqualTo(ExposureFile.encode(plain(3)));
    assertThat(ContentHash.of(withOne(0, 1, real, 0xffc0_0001L)))
        .isEqualTo(ContentHash.of(withOne(0, 1, real, Float.floatToIntBits(Float.NaN))));
    assertThat(
            List.of(
                    nulls,
                    withOne(0, 1, real, 0),
                    withOne(1, 1, real, 0),
                    withOne(0, 2, real, 0),
                    withOne(0, 1, real, Float.floatToIntBits(-0f)),
                    withOne(0, 1, real, Float.floatToIntBits(Float.NaN)),
                    withOne(0, 1, new Column("reliability", Column.Type.INT, true), 0),
                    withOne(0, 1, new Column("reliability", Column.Type.FLOAT, false), 0))
                .stream()
                .map(ContentHash::of))
        .doesNotHaveDuplicates();
  }

  @Test
  void everyValueComesBackFromABlockOfEitherForm() {
    ExtrasCodec codec = new ExtrasCodec();
    Set<Byte> forms = new HashSet<>();
    for (int seed = 0; seed < 600; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      RandomColumns columns = new RandomColumns(seed).declare(1 << random.nextInt(8));
      List<Map<Integer, Long>> values = columns.values(random.nextInt(1, 2 << random.nextInt(8)));
      Extras extras = columns.extras(values);
      int from = random.nextInt(values.size());
      int count = values.size() - from;
      byte[] block = codec.pack(extras, from, values.size());
      ExtrasBuffer back = new ExtrasBuffer();
      codec.unpack(block, 0, block.length, count, back, 2);
      int only = seed % columns.declared().size();
      ExtrasBuffer one = new ExtrasBuffer();
      codec.unpack(block, 0, block.length, new ExtrasCodec.Rows(count, 0, count), only, one, 0);

      for (int row = 0; row < count; row++) {
        assertThat(RandomColumns.valuesOf(back, 2 + row))
            .as("seed " + seed)
            .isEqualTo(values.get(from + row));
        assertThat(RandomColumns.valuesOf(one, row).get(only))
            .isEqualTo(values.get(from + row).get(only));
        Map<Integer, Long> ofHistories = new TreeMap<>(values.get(from + row));
        ofHistories.keySet().removeIf(number -> !columns.declared().get(number).history());
        ExtrasBuffer part = new ExtrasBuffer();
        ExtrasWanted.OF_HISTORIES.copy(back, 2 + row, 1, part, 0);
        assertThat(RandomColumns.valuesOf(part, 0)).as("seed " + seed).isEqualTo(ofHistories);
      }
      assertThat(back.build().range(2, 2 + count)).isEqualTo(extras.range(from, from + count));
      if (block.length > 0) {
        forms.add(block[0]);
      }
    }
    assertThat(forms).hasSize(2);
  }

  @Test
  void anExposureFileKeepsThemWhileTheDeclarationsGrow() {
    for (int seed = 0; seed < 6; seed++) {
      RandomColumns columns = new RandomColumns(seed).declare(1);
      for (int size : List.of(8200, 8192, 0, 1, 127, 128, 129, 300, 2, 17, 500)) {
        Exposure exposure = columns.next(plain(size));
        Exposure back = ExposureFile.decodeRows(ExposureFile.encode(exposure));
        assertThat(back.extras()).as("seed " + seed).isEqualTo(exposure.extras());
        assertThat(ContentHash.of(back)).isEqualTo(ContentHash.of(exposure));
      }
    }
  }
}
