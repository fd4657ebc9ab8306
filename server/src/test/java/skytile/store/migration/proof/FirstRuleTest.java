package skytile.store.migration.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.world.Allocation;

class FirstRuleTest {
  private static final int SIDE = 70;

  /** Release 1 took such a crowd, in which each detection has hundreds of objects within reach. */
  @Test
  void memoryFollowsTheDetectionsAndNotTheirPairsWithObjects() {
    Exposure crowd = Exposure.blank(1, 61_000, Band.R, SIDE * SIDE);
    Arrays.setAll(crowd.ra(), row -> 50 + (row % SIDE) * 0.7 / 3600);
    Arrays.setAll(crowd.dec(), row -> Math.floorDiv(row, SIDE) * 0.7 / 3600);
    long[] founded = FirstRule.decide(crowd, new long[0], 10);
    long[] anchors = Arrays.stream(founded).sorted().distinct().toArray();
    assertThat(anchors).hasSize(crowd.size());

    assertThat(FirstRule.decide(crowd, anchors, 10)).isEqualTo(founded);
    assertThat(Allocation.of(() -> FirstRule.decide(crowd, anchors, 10)) / crowd.size())
        .isLessThan(1000);
  }
}
