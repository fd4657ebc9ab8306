package skytile.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skytile.exposure.Exposure;
import skytile.sky.Healpix;

class CaseTest {
  @Test
  void aFieldThatFollowsOtherExposuresIsClearOfTenBillionStarsOfAGrid() {
    BenchOptions options = new BenchOptions();
    options.scale = 0.005;
    for (long after = 1; after <= 200; after++) {
      Exposure seen = Bench.past(Case.ORDINARY, options, after, 61_400).exposure().apply(after + 1);
      assertThat(seen.size()).isPositive();
      for (int row = 0; row < seen.size(); row++) {
        assertThat(Healpix.index(15, seen.ra()[row], seen.dec()[row]))
            .isGreaterThan(10_700_000_000L);
      }
    }
  }
}
