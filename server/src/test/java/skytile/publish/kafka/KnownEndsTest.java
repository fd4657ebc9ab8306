package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class KnownEndsTest {
  @Test
  void aRecordThatLandsBeforeTheEndOrPastItMovesNoPosition() {
    KnownEnds ends = new KnownEnds();
    ends.begin("alerts", List.of(new PartitionEnd(5, 50)), List.of(5L));
    ends.sent("alerts", 0, 51);
    List<PartitionEnd> passed = ends.passed("alerts");
    ends.sent("alerts", 0, 52);
    assertThat(passed).containsExactly(new PartitionEnd(6, 51));

    assertThat(ends.acknowledge("alerts", 0, 4)).as("after a loss").isFalse();
    assertThat(ends.acknowledge("alerts", 0, 6)).as("after another's record").isFalse();
    assertThat(ends.areReached("alerts", passed)).isFalse();

    assertThat(ends.acknowledge("alerts", 0, 5)).isTrue();
    assertThat(ends.areReached("alerts", passed)).isTrue();
    assertThat(ends.areReached("alerts", ends.passed("alerts"))).isFalse();
  }
}
