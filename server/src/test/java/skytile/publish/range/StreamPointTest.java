package skytile.publish.range;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.exposure.Ids;
import skytile.owner.AlertKeys;

class StreamPointTest {
  private record Alert(long objectId, long alertId) {}

  @Test
  void aStreamResumesJustPastEachAlertWithTheLowestOrHighestIds() {
    long lastObject = (12L << 58) - 1;
    int lastKey = Ids.key(Ids.MAX_CHIP, Ids.MAX_SOURCE);
    List<Alert> alerts =
        LongStream.of(1, 2, Ids.MAX_EXPOSURE - 1, Ids.MAX_EXPOSURE)
            .boxed()
            .flatMap(
                id ->
                    List.of(
                        new Alert(0, Ids.alertId(id, 1)),
                        new Alert(7, Ids.alertId(id, lastKey - 1)),
                        new Alert(7, Ids.alertId(id, lastKey)),
                        new Alert(lastObject, Ids.alertId(id, 0)))
                        .stream())
            .toList();
    AlertKeys keys =
        new AlertKeys(
            alerts.stream().mapToLong(Alert::objectId).toArray(),
            alerts.stream().mapToLong(Alert::alertId).toArray(),
            new int[alerts.size()]);

    for (int row = 0; row < alerts.size(); row++) {
      Alert alert = alerts.get(row);
      assertThat(StreamPoint.at(keys, row).rowIn(keys)).isEqualTo(row);
      assertThat(StreamPoint.after(alert.objectId(), alert.alertId()).rowIn(keys))
          .isEqualTo(row + 1);
    }
  }
}
