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
    assertThat(lag.isBehind(0, 5, true, late)).isFalse();
    assertThat(lag.isBehind(seconds * SECOND - 1, 5, true, late)).isFalse();
    assertThat(lag.isBehind(seconds * SECOND, 5, true, late)).isTrue();
    assertThat(lag.isBehind(seconds * SECOND, 6, true, tiles(5))).isFalse();
  }

  @Test
  void aNodeThatReturnsToASurveyUnderWayHasTwoSecondsAndLaterTenAgain() {
    NodeLag lag = new NodeLag();
    assertThat(lag.isBehind(0, 5, true, tiles(5))).isFalse();
    assertThat(lag.isBehind(100 * SECOND, 5, false, tiles(5))).isFalse();
    assertThat(lag.isBehind(119 * SECOND, 5, false, tiles(5))).isFalse();
    assertThat(lag.isBehind(120 * SECOND, 2400, true, tiles(5))).isFalse();
    assertThat(lag.isBehind(121 * SECOND, 2420, true, tiles(50))).isFalse();
    assertThat(lag.isBehind(122 * SECOND, 2440, true, tiles(100))).isTrue();
    assertThat(lag.isBehind(130 * SECOND, 2600, true, tiles(2400))).isFalse();
    assertThat(lag.isBehind(131 * SECOND, 2620, true, tiles(2400))).isTrue();
  }

  private static List<NodeReport.Replica> tiles(long applied) {
    return List.of(new NodeReport.Replica(0, applied, 0, true, 0));
  }
}
