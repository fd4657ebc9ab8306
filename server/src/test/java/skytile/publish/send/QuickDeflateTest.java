package skytile.publish.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.apache.avro.file.DeflateCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Ids;

class QuickDeflateTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void zlibReadsBackAnyBytes() throws DataFormatException {
    for (int round = 0; round < 1500; round++) {
      byte[] raw = patchwork(round < 600 ? round : random.nextInt(1 << random.nextInt(10, 19)));
      try (Inflater zlib = new Inflater(true)) {
        zlib.setInput(QuickDeflate.compress(raw));
        byte[] back = new byte[raw.length + 1];
        int length = zlib.inflate(back);
        assertThat(Arrays.mismatch(back, 0, length, raw, 0, raw.length)).isEqualTo(-1);
        assertThat(zlib.finished()).isTrue();
        assertThat(zlib.getRemaining()).isZero();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 60, 1000})
  void historiesArePackedAboutAsWellAsByZlib(int visits) throws IOException {
    byte[] records = new byte[3000 * DetectionCodec.MAX_BYTES];
    int end = 0;
    for (int row = 0; row < 3000; row++) {
      int star = row / visits;
      end =
          DetectionCodec.write(
              Ids.alertId(1L + row % visits, random.nextInt(20_000)),
              61_000 + (row % visits) * 0.036,
              row % visits % 6,
              random.nextGaussian(150 + star * 1e-3, 3e-5),
              random.nextGaussian(-65 + star * 1e-3, 2e-5),
              Float.floatToIntBits((float) random.nextGaussian(3000, 200)),
              Float.floatToIntBits((float) random.nextGaussian(110, 10)),
              0,
              records,
              end);
    }
    int byZlib = new DeflateCodec(1).compress(ByteBuffer.wrap(records, 0, end)).remaining();
    assertThat(QuickDeflate.compress(Arrays.copyOf(records, end)).length)
        .isLessThan(byZlib * 104 / 100);
  }

  @Test
  void aCodeIsCompleteAndWithinFifteenBitsHoweverUnevenTheCounts() {
    for (int round = 0; round < 500; round++) {
      double growth = random.nextDouble(1, 2);
      int[] counts =
          IntStream.range(0, random.nextInt(2, 286))
              .map(symbol -> (int) Math.pow(growth, symbol < 30 ? symbol : random.nextInt(4)))
              .toArray();
      int[] lengths = HuffmanCode.fitting(counts).lengths;
      assertThat(IntStream.of(lengths)).allMatch(length -> length >= 1 && length <= 15);
      assertThat(IntStream.of(lengths).map(length -> 1 << (15 - length)).sum()).isEqualTo(1 << 15);
    }
  }

  /** Noise of some unevenness, between repeats of any length from near and far. */
  private byte[] patchwork(int length) {
    byte[] bytes = new byte[length];
    double spread = Math.pow(2, random.nextInt(-2, 12));
    int first = random.nextInt(256);
    double repeats = random.nextInt(3) / 2.5;
    for (int at = 0; at < length; ) {
      int distance = random.nextInt(1 << random.nextInt(17));
      boolean isRepeat = distance > 0 && distance <= at && random.nextDouble() < repeats;
      int end = Math.min(length, at + 1 + random.nextInt(1 << random.nextInt(11)));
      for (; at < end; at++) {
        bytes[at] =
            isRepeat ? bytes[at - distance] : (byte) (first + spread * random.nextExponential());
      }
    }
    return bytes;
  }
}
