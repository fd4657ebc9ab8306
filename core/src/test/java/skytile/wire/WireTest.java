package skytile.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import skytile.exposure.Band;

public class WireTest {
  public sealed interface Shape {
    record Dot() implements Shape {}

    record Disc(float radius, Band band) implements Shape {}
  }

  public record Sample(
      boolean flag,
      int count,
      String name,
      Optional<Long> id,
      List<Shape> shapes,
      List<long[]> ids,
      double[] ra,
      byte[] bytes) {}

  private static Sample sample(SplittableRandom random) {
    byte[] bytes = new byte[random.nextInt(9)];
    random.nextBytes(bytes);
    return new Sample(
        random.nextBoolean(),
        random.nextInt(),
        "α Cen " + random.nextInt(),
        random.nextBoolean() ? Optional.empty() : Optional.of(random.nextLong()),
        List.of(
            new Shape.Dot(), new Shape.Disc(random.nextFloat(), Band.ofCode(random.nextInt(6)))),
        List.of(random.longs(random.nextInt(5)).toArray()),
        random.doubles(random.nextInt(5)).toArray(),
        bytes);
  }

  @Test
  void valuesComeBackAsTheyWere() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 200; i++) {
      Sample sample = sample(random);
      assertThat(Wire.decode(Sample.class, Wire.encode(Sample.class, sample)))
          .usingRecursiveComparison()
          .isEqualTo(sample);
    }
  }

  @Test
  void theLayoutIsTheDocumentedOne() {
    assertThat(HexFormat.of().formatHex(Wire.encode(Shape.class, new Shape.Disc(1, Band.R))))
        .isEqualTo(
            "1f000000"
                + "00000000"
                + "d90100"
                + "bf6444697363"
                + "bf"
                + "66726164697573fa3f800000"
                + "6462616e646152"
                + "ffff");
  }

  public record Earlier(long id, String name) {}

  public record Later(
      int count,
      @Tag("name") String title,
      long id,
      boolean flag,
      String note,
      List<Shape> shapes,
      Optional<Band> band,
      long[] ids) {
    public boolean isNotAComponent() {
      return true;
    }
  }

  public record Impossible(long id, Band band) {}

  @Test
  void aRecordMayGainReorderAndRenameComponents() {
    Earlier earlier = new Earlier(7, "Vega");
    assertThat(Wire.decode(Later.class, Wire.encode(Earlier.class, earlier)))
        .usingRecursiveComparison()
        .isEqualTo(new Later(0, "Vega", 7, false, "", List.of(), Optional.empty(), new long[0]));
    Later later =
        new Later(
            1, "Vega", 7, true, "a", List.of(new Shape.Dot()), Optional.of(Band.U), new long[] {1});
    assertThat(Wire.decode(Earlier.class, Wire.encode(Later.class, later))).isEqualTo(earlier);
  }

  @Test
  void aMissingComponentWithNoEmptyValueIsRefused() {
    byte[] bytes = Wire.encode(Earlier.class, new Earlier(7, "Vega"));
    assertThatThrownBy(() -> Wire.decode(Impossible.class, bytes))
        .isInstanceOf(Wire.Malformed.class);
  }

  public sealed interface Renamed {
    @Tag("Dot")
    record Point() implements Renamed {}
  }

  @Test
  void aRenamedMemberKeepsItsTagAndAnUnknownOneIsRefused() {
    assertThat(Wire.decode(Renamed.class, Wire.encode(Shape.class, new Shape.Dot())))
        .isEqualTo(new Renamed.Point());
    byte[] unknown = Wire.encode(Shape.class, new Shape.Disc(1, Band.R));
    assertThatThrownBy(() -> Wire.decode(Renamed.class, unknown))
        .isInstanceOf(Wire.Malformed.class)
        .hasMessageContaining("Disc");
  }

  @Tag("LogPosition")
  public record Widened(long index, Optional<String> note, long term) {}

  @Test
  void format1IsReadByItsOwnLayoutWhateverTheRecordHasBecome() {
    byte[] stored = HexFormat.of().parseHex("0300000000000000" + "0900000000000000");
    assertThat(StoredFormat.decode((byte) 1, Widened.class, stored, 0, "it"))
        .isEqualTo(new Widened(9, Optional.empty(), 3));
    assertThatThrownBy(() -> StoredFormat.decode((byte) 3, Widened.class, stored, 0, "it"))
        .hasMessage("it is in format 3, and this release reads formats 1, 2, 5, 7 and 8");
  }

  @Test
  void bytesThatAreCutShortOrRunOnAreRefused() {
    byte[] whole = Wire.encode(Sample.class, sample(new SplittableRandom(2)));
    for (int length = 0; length < whole.length + 3; length++) {
      byte[] other = Arrays.copyOf(whole, length);
      if (length != whole.length) {
        assertThatThrownBy(() -> Wire.decode(Sample.class, other))
            .isInstanceOf(Wire.Malformed.class);
      }
    }
  }

  @Test
  void garbledBytesAreRefusedOrGiveAValueOfLikeSize() {
    SplittableRandom random = new SplittableRandom(3);
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = Wire.encode(Sample.class, sample(random));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        assertThat(Wire.encode(Sample.class, Wire.decode(Sample.class, bytes)))
            .hasSizeLessThan(2 * bytes.length);
      } catch (Wire.Malformed e) {
        refused++;
      }
    }
    assertThat(refused).isBetween(2000, 18_000);
  }
}
