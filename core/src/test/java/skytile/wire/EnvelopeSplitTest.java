package skytile.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class EnvelopeSplitTest {
  record Content(String name, byte[] bytes) {}

  private final List<byte[]> parts =
      List.of(0, 300, 7).stream()
          .map(size -> Envelope.encode(new Content("of " + size, new byte[size])))
          .toList();

  @Test
  void joinedEnvelopesComeApartAsTheyWere() {
    assertThat(Envelope.split(joined())).containsExactlyElementsOf(parts);
  }

  @Test
  void anyFlippedByteLeavesAPartThatIsNotIntact() {
    for (int at = 0; at < joined().length; at++) {
      byte[] damaged = joined();
      damaged[at] ^= (byte) 0x80;
      assertThat(Envelope.split(damaged)).anyMatch(part -> !Envelope.isIntact(part));
    }
  }

  @Test
  void soDoesACutWithinAnEnvelope() {
    for (int length = 0; length < parts.getFirst().length; length++) {
      assertThat(Envelope.split(Arrays.copyOf(joined(), length)))
          .noneMatch(Envelope::isIntact)
          .hasSize(1);
    }
  }

  private byte[] joined() {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    parts.forEach(all::writeBytes);
    return all.toByteArray();
  }
}
