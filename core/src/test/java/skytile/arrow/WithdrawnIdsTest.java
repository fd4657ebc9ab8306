package skytile.arrow;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.coverage.LastLimits;
import skytile.exposure.Chips;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.exposure.Withdrawals;
import skytile.exposure.Withdrawals.Withdrawal;

class WithdrawnIdsTest {
  @Test
  void theyAreAListOfLongsBeforeTheHistory() {
    long[] ids = {Ids.alertId(1, 0), Ids.alertId(1, 1), Ids.alertId(2, 0), Ids.alertId(3, 0)};
    byte[] records = new byte[ids.length * DetectionCodec.MAX_BYTES];
    int end = 0;
    for (long id : ids) {
      end = DetectionCodec.write(id, 6e4 + Ids.exposureOf(id), 2, 10, 20, 0, 0, 0, records, end);
    }
    LightCurves curve = LightCurves.ofRecipe1(new long[] {7}, records, new int[] {end});
    Withdrawals withdrawals = new Withdrawals(List.of(new Withdrawal(1, Chips.parse("0"), 3)));
    Recipe recipe = Recipe.of(3);
    Alerts alerts =
        recipe.build(
            new long[] {7, 7},
            Arrays.copyOfRange(ids, 2, 4),
            curve,
            LastLimits.NONE,
            withdrawals,
            true);
    ByteBuffer both = ByteBuffer.allocate(alerts.length(0) + alerts.length(1));
    both.put(alerts.bytes(0)).put(alerts.bytes(1));

    ArrowField root = new ArrowField("Alert", recipe.schema().avro());
    List<ArrowColumn> last = ArrowColumn.of(root, both.array(), both.limit()).children().reversed();

    assertThat(last.subList(0, 3))
        .extracting(column -> column.field().name())
        .containsExactly("history", "withdrawnIds", "nWithdrawn");
    assertThat(ints(last.get(0))).containsExactly(0, 2, 5);
    assertThat(ints(last.get(1))).containsExactly(0, 0, 2);
    assertThat(ints(last.get(2))).containsExactly(0, 2);
    ByteBuffer listed = values(last.get(1).children().getFirst());
    assertThat(new long[] {listed.getLong(), listed.getLong()}).containsExactly(ids[0], ids[1]);
  }

  private static int[] ints(ArrowColumn column) {
    int[] ints = new int[values(column).remaining() / Integer.BYTES];
    values(column).asIntBuffer().get(ints);
    return ints;
  }

  private static ByteBuffer values(ArrowColumn column) {
    return column.buffers().get(1).order(ByteOrder.LITTLE_ENDIAN);
  }
}
