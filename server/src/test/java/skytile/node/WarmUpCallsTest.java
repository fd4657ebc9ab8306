package skytile.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.cluster.security.Authority;
import skytile.cluster.security.NodeIdentity;

class WarmUpCallsTest {
  private NodeIdentity identity;

  @BeforeEach
  void issue(@TempDir Path dir) throws IOException {
    identity = Authority.create(dir).issue(3, List.of("sky3.example.org"), dir.resolve("node"));
  }

  @Test
  void allItsCallsAreAnsweredAndNoneCountsAsSentToAPeer() throws Exception {
    SimpleMeterRegistry meters = new SimpleMeterRegistry();
    Metrics.addRegistry(meters);
    try {
      WarmUpCalls.play(identity, Duration.ofMinutes(5));
      assertThat(meters.get("skytile.peer.sent.bytes").counter().count()).isZero();
    } finally {
      Metrics.removeRegistry(meters);
    }
  }

  @Test
  void itGivesUpAtItsLimitAndLeaksNoBuffer() throws InterruptedException {
    assertThatThrownBy(() -> WarmUpCalls.play(identity, Duration.ofMillis(50)))
        .isInstanceOf(TimeoutException.class);
    assertThat(BufferLeaks.found()).isEmpty();
  }
}
