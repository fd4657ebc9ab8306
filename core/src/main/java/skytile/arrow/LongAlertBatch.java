package skytile.arrow;

import static skytile.arrow.DetectionBuffer.BAND;
import static skytile.arrow.DetectionBuffer.BAND_ENDS;
import static skytile.arrow.DetectionBuffer.DEC;
import static skytile.arrow.DetectionBuffer.FLAGS;
import static skytile.arrow.DetectionBuffer.FLUX;
import static skytile.arrow.DetectionBuffer.FLUX_ERR;
import static skytile.arrow.DetectionBuffer.FLUX_ERR_VALIDITY;
import static skytile.arrow.DetectionBuffer.FLUX_VALIDITY;
import static skytile.arrow.DetectionBuffer.ID;
import static skytile.arrow.DetectionBuffer.MJD;
import static skytile.arrow.DetectionBuffer.RA;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import skytile.alert.LongHistory;
import skytile.exposure.DetectionLayout;

/**
 * The record batch of one alert whose history is too long to hold. It is what an {@link
 * ArrowEncoder} that does not compress would give, in parts: the history's buffers are left out.
 */
public final class LongAlertBatch {
  /** Some bytes, and then a buffer of the history. */
  public record Part(byte[] before, HistoryBuffer buffer) {}

  private final int detections;
  private final List<ArrowEncoder.Node> nodes = new ArrayList<>();
  private final LongArrayList lengths = new LongArrayList();
  private final List<Part> parts = new ArrayList<>();
  private final ByteArrayOutputStream rest = new ByteArrayOutputStream();

  /**
   * Lays a batch out.
   *
   * @param light the alert in Avro, with an empty history
   */
  public LongAlertBatch(Schema alert, byte[] light, DetectionLayout entries, LongHistory history) {
    detections = history.detections();
    ArrowField root = new ArrowField(alert.getName(), alert);
    for (ArrowColumn column : ArrowColumn.of(root, light, light.length).children()) {
      if (column.field().name().equals("history")) {
        addHistory(entries, history);
      } else {
        add(column);
      }
    }
  }

  /** What comes first. */
  public byte[] metadata() {
    return ArrowEncoder.metadata(1, nodes, lengths.toLongArray(), false, Map.of());
  }

  public List<Part> parts() {
    return parts;
  }

  /** What follows the last part. */
  public byte[] end() {
    return rest.toByteArray();
  }

  private void add(ArrowColumn column) {
    addNode(column.rows(), column.nullCount());
    column.buffers().forEach(this::add);
    column.children().forEach(this::add);
  }

  private void addHistory(DetectionLayout entries, LongHistory history) {
    addNode(1, 0);
    lengths.add(0);
    add(ArrowEncoder.littleEndian(2 * Integer.BYTES).putInt(0).putInt(detections).flip());
    addColumn();
    addColumn(ID);
    addColumn(MJD);
    addColumn(BAND_ENDS, BAND);
    addColumn(RA);
    addColumn(DEC);
    addColumn(history.unmeasuredFluxes(), FLUX_VALIDITY, FLUX);
    addColumn(history.unmeasuredErrors(), FLUX_ERR_VALIDITY, FLUX_ERR);
    addColumn(FLAGS);
    for (int index = 0; index < entries.size(); index++) {
      DetectionLayout one = entries.only(index);
      addColumn(
          history.unmeasuredColumns().get(index),
          new DeclaredBuffer(one, true),
          new DeclaredBuffer(one, false));
    }
  }

  /** One that has no nulls, and so an empty bitmap. */
  private void addColumn(HistoryBuffer... buffers) {
    addNode(detections, 0);
    lengths.add(0);
    List.of(buffers).forEach(this::add);
  }

  private void addColumn(int nulls, HistoryBuffer validity, HistoryBuffer values) {
    if (nulls == 0) {
      addColumn(values);
    } else {
      addNode(detections, nulls);
      add(validity);
      add(values);
    }
  }

  private void addNode(int rows, int nulls) {
    nodes.add(new ArrowEncoder.Node(rows, nulls));
  }

  private void add(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.duplicate().get(bytes);
    rest.writeBytes(bytes);
    endBuffer(bytes.length);
  }

  private void add(HistoryBuffer buffer) {
    byte[] firstOffset = new byte[buffer == BAND_ENDS ? Integer.BYTES : 0];
    rest.writeBytes(firstOffset);
    parts.add(new Part(rest.toByteArray(), buffer));
    rest.reset();
    endBuffer(firstOffset.length + buffer.length(detections));
  }

  private void endBuffer(long length) {
    lengths.add(length);
    rest.writeBytes(new byte[(int) (ArrowEncoder.aligned(length) - length)]);
  }
}
