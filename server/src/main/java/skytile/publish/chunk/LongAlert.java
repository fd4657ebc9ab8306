package skytile.publish.chunk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.avro.io.BinaryData;
import skytile.alert.AlertSchema;
import skytile.alert.LongHistory;
import skytile.alert.Section;
import skytile.exposure.DetectionLayout;

/**
 * An alert whose history is too long to hold, and is read a page at a time as it is sent.
 *
 * @param light the alert with an empty history, which is its last byte. Its {@code withdrawnIds}
 *     end just before that, and lack those that the history counts as left out
 */
public record LongAlert(
    AlertSchema schema, long objectId, long alertId, byte[] light, LongHistory history) {
  private static final Section.PageFormat IDS = (records, _) -> idsOf(records);

  /** The Avro bytes before the first thing that is left out. */
  public byte[] head() {
    return Arrays.copyOf(light, light.length - (history.withdrawn() > 0 ? 2 : 1));
  }

  /** As Avro. */
  public long length() {
    long listBytes =
        history.withdrawn() == 0
            ? 0
            : Section.avroCount(history.withdrawn()).weight() + history.withdrawnBytes();
    return light.length
        + listBytes
        + Section.avroCount(history.detections()).weight()
        + history.bytes();
  }

  /** How many a section has. Those of the withdrawn are the whole history's, and may be empty. */
  public int pages(Section.Pages section) {
    return Math.ceilDiv(history.detections(), LongHistory.pageDetections(section.layout()));
  }

  public List<Section> asAvro() {
    List<Section> all = new ArrayList<>(List.of(new Section.Bytes(head())));
    if (history.withdrawn() > 0) {
      all.addAll(array(history.withdrawn(), Section.Pages.ofWithdrawn(IDS)));
    }
    all.addAll(
        array(
            history.detections(),
            Section.Pages.ofHistory(schema.history(), Section.PageFormat.AVRO)));
    return all;
  }

  private static List<Section> array(int count, Section.Pages items) {
    return List.of(Section.avroCount(count), items, Section.avroCount(0));
  }

  private static byte[] idsOf(byte[] records) {
    byte[] ids = new byte[records.length];
    int length = 0;
    for (var record = DetectionLayout.CORE.reader(records); record.next(); ) {
      length += BinaryData.encodeLong(record.id(), ids, length);
    }
    return Arrays.copyOf(ids, length);
  }
}
