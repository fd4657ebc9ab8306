package skytile.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import skytile.exposure.Band;
import skytile.exposure.ContentHash;
import skytile.exposure.DecisionHash;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;

class NewObjectLeapsTest {
  private final NewObjectLeaps leaps = new NewObjectLeaps();
  private long id;
  private double mjd = 61_000;

  /** Gives whether it leapt. */
  private boolean visit(double ra, int newObjects) {
    Footprint field = new Footprint(ra, 0, 2);
    ExposureRecord exposure =
        new ExposureRecord(++id, mjd, Band.R, 30_000, new ContentHash(0, 0), field, 2)
            .decided(2, new DecisionHash(0, 0), OptionalInt.of(newObjects));
    leaps.add(List.of(exposure), id);
    return leaps.latest() == id;
  }

  @Test
  void anExposureIsComparedWithItsOwnFieldAlone() {
    for (int usual : new int[] {2500, 400, 300, 320, 280, 310}) {
      assertThat(visit(359.9, usual)).isFalse();
      assertThat(visit(3, 10 * usual)).as("a crowded neighbour").isFalse();
    }
    assertThat(visit(50, 20_000)).as("a new field").isFalse();
    assertThat(visit(0.1, 2154)).isTrue();
    assertThat(visit(0.1, 2154)).as("one leap does not hide the next").isTrue();
    assertThat(visit(0.1, 500)).isFalse();
    assertThat(leaps.latest()).isEqualTo(id - 1);

    mjd++;
    visit(0, 300);
    assertThat(leaps.latest()).isZero();
  }

  @Test
  void aFewObjectsAreNoLeap() {
    for (int count : new int[] {0, 1, 0, 40}) {
      assertThat(visit(10, count)).isFalse();
    }
  }
}
