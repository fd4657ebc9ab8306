package skytile.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import skytile.node.RealWorld;
import skytile.wire.Wire;

/** {@code scripts/check-upgrade} does the same with the earlier releases themselves. */
class ProtocolTest {
  private static final String EARLIER = "node 2 speaks another protocol";

  private final RealWorld threads = new RealWorld("", _ -> {});
  private final Protocol protocol = new Protocol(0, threads.world().loop());

  @AfterEach
  void close() {
    threads.close();
  }

  @Test
  void aCallOfReleaseTwoIsRefusedByNameAndRemembered() {
    assertThat(protocol.refuse(4)).hasMessageContainingAll("release 4.1", "release 2", "stop all");
    assertThat(protocol.mismatch()).get().asString().contains("release 2");
  }

  @Test
  void onlyAnEarlierReleasesRefusalIsTakenForOne() {
    assertThat(protocol.explain(2, Wire.encode(new byte[1], String.class, "busy")))
        .hasMessage("busy");
    assertThat(protocol.mismatch()).isEmpty();

    byte[] positional = ("\1\0\0\0\36" + EARLIER).getBytes(US_ASCII);
    for (byte[] reply :
        new byte[][] {positional, Wire.encode(new byte[1], String.class, EARLIER)}) {
      assertThat(protocol.explain(2, reply))
          .hasMessageContaining("node 2, which runs release 2 or earlier");
    }
  }
}
