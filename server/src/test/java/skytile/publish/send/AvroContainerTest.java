package skytile.publish.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.apache.avro.file.DeflateCodec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AvroContainerTest {
  @ParameterizedTest
  @CsvSource({"1, 256", "8200, 256", "8200, 4", "3000000, 256", "3000000, 16", "3000000, 1"})
  void aDeflatedBlockHasTheBytesThatAvrosOwnCodecGives(int length, int values) throws IOException {
    Random random = new Random(1);
    byte[] alerts = new byte[length];
    for (int at = 0; at < alerts.length; at++) {
      alerts[at] = (byte) random.nextInt(values);
    }
    ByteBuffer avros = new DeflateCodec(1).compress(ByteBuffer.wrap(alerts, 0, length));
    assertThat(new AvroContainer("deflate", false, false).block(7, alerts))
        .isEqualTo(AvroContainer.PLAIN.block(7, Arrays.copyOf(avros.array(), avros.remaining())));
  }
}
