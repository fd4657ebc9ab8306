package skytile.save.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class NodeLagTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void aNodeIsBehindOnceItHasLackedAPublishedExposureForTenSeconds() {
    int seconds = 10;
    NodeLag lag = new NodeLag();
    var late = tiles(4);
    assertThat(lag.isBehind(0, 5, late)).isFalse();
    assertThat(lag.isBehind(seconds * SECOND - 1, 5, late)).isFalse();
    assertThat(lag.isBehind(seconds * SECOND, 5, late)).isTrue();
    assertThat(lag.isBehind(seconds * SECOND, 6, tiles(5))).isFalse();
  }

  private static List<NodeReport.Replica> tiles(long applied) {
    return List.of(new NodeReport.Replica(0, applied, 0, true, 0));
  }
}
