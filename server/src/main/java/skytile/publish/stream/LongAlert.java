package skytile.publish.stream;

import java.util.Arrays;
import java.util.List;
import org.apache.avro.io.BinaryData;
import org.apache.commons.lang3.ArrayUtils;
import skytile.alert.AlertSchema;
import skytile.alert.LongHistory;
import skytile.exposure.DetectionLayout;

/**
 * An alert whose history is too long to hold, and is read a page at a time as it is sent.
 *
 * @param light the alert with an empty history, which is its last byte
 * @param suffix Avro bytes that a stream adds after the alert
 */
public record LongAlert(
    AlertSchema schema,
    long objectId,
    long alertId,
    byte[] light,
    LongHistory history,
    byte[] suffix) {

  /** A way to write a page of detections. Equal ones give equal bytes. Safe on any thread. */
  public interface PageFormat {
    PageFormat AVRO = (records, _) -> records;

    /** Renders Avro records, which are the history's from this row on. */
    byte[] render(byte[] records, int firstRow);
  }

  /** Part of what is sent for an alert. */
  public sealed interface Section {}

  public record Bytes(byte[] bytes) implements Section {}

  /** The whole history, as records that have the columns which the format reads. */
  public record Pages(DetectionLayout layout, PageFormat format) implements Section {}

  public LongAlert(
      AlertSchema schema, long objectId, long alertId, byte[] light, LongHistory history) {
    this(schema, objectId, alertId, light, history, new byte[0]);
  }

  /** The same, with what follows the light alert in these bytes as its suffix. */
  public LongAlert extendedTo(byte[] longer) {
    byte[] added = Arrays.copyOfRange(longer, light.length, longer.length);
    return new LongAlert(schema, objectId, alertId, light, history, added);
  }

  public byte[] withoutHistory() {
    return ArrayUtils.addAll(light, suffix);
  }

  /** The Avro bytes before the history's records. */
  public byte[] head() {
    byte[] head = Arrays.copyOf(light, light.length + Integer.BYTES);
    int count = light.length - 1;
    return Arrays.copyOf(head, count + BinaryData.encodeInt(history.detections(), head, count));
  }

  /** The Avro bytes after them. */
  public byte[] tail() {
    return ArrayUtils.addAll(new byte[1], suffix);
  }

  /** As Avro. */
  public long length() {
    return head().length + history.bytes() + tail().length;
  }

  public int pages() {
    return Math.ceilDiv(history.detections(), LongHistory.pageDetections(schema.history()));
  }

  List<Section> asAvro() {
    return List.of(
        new Bytes(head()), new Pages(schema.history(), PageFormat.AVRO), new Bytes(tail()));
  }
}
