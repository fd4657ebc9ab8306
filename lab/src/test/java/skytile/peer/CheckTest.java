package skytile.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.coverage.LastLimits;
import skytile.exposure.Band;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.LightCurves;
import skytile.exposure.Withdrawals;
import skytile.sky.Healpix;

class CheckTest {
  private static final long OBJECT = Healpix.index(Healpix.MAX_ORDER, 10, 20);
  private static final Exposure THIRD = visit(3);

  private final Check check = new Check(THIRD, catalog(OBJECT, 1, 2));

  @Test
  void passesTheRightAlert() {
    check.got(OBJECT, alert(OBJECT, 1, 2, 3));

    assertThat(finish().history()).isEqualTo(2);
  }

  @Test
  void findsAGapInAHistory() {
    assertThatThrownBy(() -> check.got(OBJECT, alert(OBJECT, 1, 3)))
        .hasMessageContaining("wrong history");
  }

  @Test
  void findsARepeat() {
    check.got(OBJECT, alert(OBJECT, 1, 2, 3));

    assertThatThrownBy(() -> check.got(OBJECT, alert(OBJECT, 1, 2, 3)))
        .hasMessageContaining("twice");
  }

  @Test
  void findsALoss() {
    assertThatThrownBy(this::finish).hasMessageContaining("never came");
  }

  @Test
  void findsAMissedMatch() {
    check.got(OBJECT + 1, alert(OBJECT + 1, 3));

    assertThatThrownBy(this::finish).hasMessageContaining("missed a nearer object");
  }

  private Check.Outcome finish() {
    return check.finish(List.of(), new long[0]);
  }

  private static byte[] alert(long objectId, int... visits) {
    byte[] curve = catalog(objectId, visits).curve(objectId);
    long[] objects = {objectId};
    LightCurves curves = LightCurves.ofRecipe1(objects, curve, new int[] {curve.length});
    Alerts alerts =
        Recipe.of(Recipe.NEWEST)
            .build(
                objects,
                new long[] {THIRD.alertId(0)},
                curves,
                LastLimits.NONE,
                Withdrawals.NONE,
                true);
    ByteBuffer value = ByteBuffer.allocate(Producers.FRAMING_BYTES + alerts.length(0));
    alerts.write(0, value.position(Producers.FRAMING_BYTES));
    return value.array();
  }

  private static PeerCatalog catalog(long objectId, int... visits) {
    PeerCatalog catalog = new PeerCatalog();
    for (int id : visits) {
      catalog.add(visit(id), Decision.ofRecipe1(new long[] {objectId}));
    }
    return catalog;
  }

  private static Exposure visit(int id) {
    return new Exposure(
        id,
        61_000 + id,
        Band.R,
        new int[] {0},
        new double[] {10},
        new double[] {20},
        new float[] {500},
        new float[] {50},
        new int[] {0});
  }
}
