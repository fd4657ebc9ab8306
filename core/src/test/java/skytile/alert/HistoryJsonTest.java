package skytile.alert;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamWriteFeature;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import skytile.exposure.DetectionCodec;
import skytile.exposure.DetectionLayout;

class HistoryJsonTest {
  private static final double[] ODD = {
    0, -0.0, Double.NaN, Double.POSITIVE_INFINITY, Double.MIN_VALUE, 2e23, 1e7, 1e-3
  };

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aHistoryHasTheTextThatJacksonGivesIt() throws IOException {
    byte[] records = new byte[20_000 * DetectionCodec.MAX_BYTES];
    int end = 0;
    for (int row = 0; row < 20_000; row++) {
      end =
          DetectionCodec.write(
              random.nextLong() >>> random.nextInt(1, 64),
              number(),
              row % 6,
              number(),
              number(),
              random.nextInt() >> random.nextInt(32),
              Float.floatToIntBits((float) number()),
              random.nextInt() >> random.nextInt(32),
              records,
              end);
    }
    records = Arrays.copyOf(records, end);
    StringWriter expected = new StringWriter();
    try (var json =
        JsonFactory.builder()
            .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
            .build()
            .createGenerator(expected)) {
      json.writeStartArray();
      AlertJson.writeDetections(json, DetectionLayout.CORE, records, _ -> false);
      json.writeEndArray();
    }
    assertThat(
            "[" + new String(AlertJson.elements(DetectionLayout.CORE, records, true), UTF_8) + "]")
        .isEqualTo(expected.toString());
  }

  private double number() {
    return switch (random.nextInt(5)) {
      case 0 -> ODD[random.nextInt(ODD.length)];
      case 1 -> Double.longBitsToDouble(random.nextLong());
      case 2 -> Double.parseDouble(random.nextInt(1000) + "e" + random.nextInt(-50, 40));
      case 3 -> Math.scalb((double) random.nextInt(1, 9), random.nextInt(-150, 130));
      default -> random.nextDouble(-90, 360);
    };
  }
}
