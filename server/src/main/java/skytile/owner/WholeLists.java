package skytile.owner;

import java.io.ByteArrayOutputStream;
import org.apache.avro.io.BinaryData;
import skytile.alert.Alerts;
import skytile.alert.LongHistory;
import skytile.alert.Section;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.LightCurves;
import skytile.world.Invariants;

/**
 * Puts {@code withdrawnIds} into the heads of long alerts, where a node of release 4.0 expects
 * them.
 */
final class WholeLists {
  private WholeLists() {}

  static Alerts into(Alerts alerts, AlertKeys rows, Reading reading) {
    if (alerts.longHistories().stream().allMatch(it -> it.history().withdrawn() == 0)) {
      return alerts;
    }
    ByteArrayOutputStream heads = new ByteArrayOutputStream();
    int[] ends = new int[alerts.size()];
    for (int row = 0; row < ends.length; row++) {
      LongHistory history = alerts.longHistory(row);
      if (history == null || history.withdrawn() == 0) {
        heads.write(alerts.heads(), alerts.headStart(row), alerts.headLength(row));
      } else {
        byte[] endsOfArrays = new byte[2];
        heads.write(
            alerts.heads(), alerts.headStart(row), alerts.headLength(row) - endsOfArrays.length);
        list(rows.objectIds()[row], rows.exposureId(row), history.withdrawn(), reading, heads);
        heads.writeBytes(endsOfArrays);
      }
      ends[row] = heads.size();
    }
    return new Alerts(
        heads.toByteArray(),
        ends,
        alerts.histories(),
        alerts.historyStarts(),
        alerts.historyEnds(),
        alerts.longHistories().stream()
            .map(it -> new Alerts.LeftOut(it.row(), it.history().withWithdrawn(0, 0)))
            .toList());
  }

  private static void list(
      long objectId, long exposureId, int count, Reading reading, ByteArrayOutputStream out) {
    out.writeBytes(Section.avroCount(count).bytes());
    byte[] varint = new byte[10];
    long lastId = 0;
    for (int left = count; left > 0; ) {
      LightCurves page =
          reading
              .store()
              .detections(
                  objectId, lastId, exposureId - 1, LongHistory.PAGE_DETECTIONS, ExtrasWanted.NONE);
      Invariants.check(
          page.matches().size() > 0, "a history has the withdrawn detections that its head counts");
      for (var record = page.reader(0); record.next(); ) {
        lastId = record.id();
        if (reading.withdrawals().has(lastId, exposureId)) {
          out.write(varint, 0, BinaryData.encodeLong(lastId, varint, 0));
          left--;
        }
      }
    }
  }
}
