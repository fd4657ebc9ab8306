package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class KnownEndsTest {
  @Test
  void aRecordThatLandsBeforeTheEndOrPastItMovesNoPosition() {
    KnownEnds ends = new KnownEnds();
    ends.begin("alerts", List.of(new PartitionEnd(5, 50)), List.of(5L));

    assertThat(ends.acknowledge("alerts", 0, 4, 51)).as("after a loss").isFalse();
    assertThat(ends.acknowledge("alerts", 0, 6, 51)).as("after another's record").isFalse();
    assertThat(ends.passed("alerts")).containsExactly(new PartitionEnd(5, 50));

    assertThat(ends.acknowledge("alerts", 0, 5, 51)).isTrue();
    assertThat(ends.passed("alerts")).containsExactly(new PartitionEnd(6, 51));
  }
}
