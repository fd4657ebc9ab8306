package skytile.serve.api;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.io.BinaryData;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import skytile.alert.Recipe;
import skytile.arrow.TableWriter;
import skytile.coverage.UpperLimit;
import skytile.exposure.DetectionCodec;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.exposure.Magnitudes;

/**
 * Some rows of the table of many light curves, as Avro records for a {@link TableWriter}. A row is
 * a detection, an upper limit, or a watchlist's cone that holds no object. For one thread.
 */
final class CurveRows {
  /**
   * A batch ends with the row that brings it to this, with a null as long as a value, as in Arrow.
   */
  private static final int BATCH_BYTES = 4 << 20;

  /** What a row has at most beside a detection's record and its cone. */
  private static final int ADDED_BYTES = 46;

  private static final int MAX_ROW_BYTES = DetectionCodec.MAX_BYTES + ADDED_BYTES;

  private final TableWriter table;
  private final DetectionLayout layout;
  private final boolean hasLimits;
  private final LongPredicate isWithdrawn;
  private final Consumer<Supplier<byte[]>> batches;
  private byte[] rows;
  private int at;
  private int count;

  /** For about this many bytes of rows. Each batch is handed on as soon as it is full. */
  CurveRows(
      TableWriter table,
      DetectionLayout layout,
      boolean hasLimits,
      LongPredicate isWithdrawn,
      long length,
      Consumer<Supplier<byte[]>> batches) {
    this.batches = batches;
    this.isWithdrawn = isWithdrawn;
    this.table = table;
    this.layout = layout;
    this.hasLimits = hasLimits;
    rows = new byte[(int) Math.min(length, BATCH_BYTES) + MAX_ROW_BYTES];
  }

  /** A missing float is NaN, which the table's writers take for null. */
  static Schema schema(DetectionLayout layout, boolean hasLimits, boolean hasCones) {
    Schema detection = Recipe.of(Recipe.NEWEST).schema().avro().getField("detection").schema();
    SchemaBuilder.FieldAssembler<Schema> fields =
        SchemaBuilder.record("skytile.CurveRow")
            .fields()
            .optionalLong("objectId")
            .optionalLong("exposureId")
            .optionalLong("detectionId")
            .requiredDouble("mjd")
            .name("band")
            .type()
            .optional()
            .type(detection.getField("band").schema())
            .requiredDouble("ra")
            .requiredDouble("dec")
            .requiredFloat("flux")
            .requiredFloat("fluxErr")
            .optionalInt("flags")
            .requiredFloat("mag")
            .requiredFloat("magErr")
            .optionalBoolean("withdrawn");
    for (Schema.Field column : layout.avroFields()) {
      fields = fields.name(column.name()).type(column.schema()).withDefault(null);
    }
    fields = hasLimits ? fields.requiredFloat("limitFlux").requiredFloat("limitMag") : fields;
    return (hasCones ? fields.requiredInt("row").optionalString("name") : fields).endRecord();
  }

  /** The last two fields of each row that a watchlist gave. */
  static byte[] cone(int row, Optional<String> name) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    BinaryEncoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
    try {
      out.writeInt(row);
      out.writeIndex(name.isPresent() ? 1 : 0);
      if (name.isPresent()) {
        out.writeString(name.get());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** At least the length of the rows that a light curve of this length and its limits give. */
  static long length(DetectionLayout layout, int curveBytes, int limits, byte[] cone) {
    return layout.mostBytes(curveBytes)
        + (long) curveBytes / DetectionCodec.MIN_BYTES * (ADDED_BYTES + cone.length)
        + (long) limits * (MAX_ROW_BYTES + layout.maxAddedBytes() + cone.length);
  }

  /**
   * Adds an object's next detections, and the limits that come before the last of them.
   *
   * @param covering the exposures that covered it, by rising id, from which these are taken. One
   *     that detected it gives no limit
   */
  void addDetections(
      long objectId, DetectionLayout.Reader detection, Queue<UpperLimit> covering, byte[] cone) {
    while (detection.next()) {
      long exposureId = Ids.exposureOf(detection.id());
      while (!covering.isEmpty() && covering.element().exposureId() <= exposureId) {
        UpperLimit limit = covering.remove();
        if (limit.exposureId() < exposureId) {
          addLimit(objectId, limit, cone);
        }
      }
      float flux = detection.flux();
      begin(cone);
      putWhole(objectId);
      putWhole(exposureId);
      putWhole(detection.id());
      putDouble(detection.mjd());
      putWhole(detection.bandCode());
      putDouble(detection.ra());
      putDouble(detection.dec());
      putFloat(flux);
      putFloat(detection.fluxErr());
      putWhole(detection.flags());
      putFloat(finite(Magnitudes.of(flux)));
      putFloat(finite(Magnitudes.errorOf(flux, detection.fluxErr())));
      putWithdrawn(isWithdrawn.test(detection.id()));
      at = detection.copyColumnsTo(rows, at);
      end(Float.NaN, cone);
    }
  }

  void addLimit(long objectId, UpperLimit limit, byte[] cone) {
    begin(cone);
    putWhole(objectId);
    putWhole(limit.exposureId());
    putNull();
    putDouble(limit.mjd());
    putWhole(limit.band().code());
    putNoMeasurement(true);
    end(limit.limitFlux(), cone);
  }

  void addUnmatched(byte[] cone) {
    begin(cone);
    putNull();
    putNull();
    putNull();
    putDouble(Double.NaN);
    putNull();
    putNoMeasurement(false);
    end(Float.NaN, cone);
  }

  /** Hands on the last batch. */
  void finish() {
    if (at > 0) {
      cut();
    }
  }

  private void begin(byte[] cone) {
    int needed = at + MAX_ROW_BYTES + layout.maxAddedBytes() + cone.length;
    if (needed > rows.length) {
      rows = Arrays.copyOf(rows, needed + needed / 8);
    }
  }

  private void end(float limitFlux, byte[] cone) {
    if (hasLimits) {
      putFloat(limitFlux);
      putFloat(finite(Magnitudes.of(limitFlux)));
    }
    System.arraycopy(cone, 0, rows, at, cone.length);
    at += cone.length;
    if (Math.max(at, ++count * layout.maxAddedBytes()) >= BATCH_BYTES) {
      cut();
    }
  }

  private void cut() {
    batches.accept(table.batch(rows, at));
    count = 0;
    at = 0;
  }

  /** From {@code ra} to the last declared column. */
  private void putNoMeasurement(boolean isLimit) {
    putDouble(Double.NaN);
    putDouble(Double.NaN);
    putFloat(Float.NaN);
    putFloat(Float.NaN);
    putNull();
    putFloat(Float.NaN);
    putFloat(Float.NaN);
    if (isLimit) {
      putWithdrawn(false);
    } else {
      putNull();
    }
    for (int column = 0; column < layout.size(); column++) {
      putNull();
    }
  }

  private void putWithdrawn(boolean is) {
    at += BinaryData.encodeInt(1, rows, at);
    at += BinaryData.encodeBoolean(is, rows, at);
  }

  private void putNull() {
    at += BinaryData.encodeInt(0, rows, at);
  }

  /** The second branch of an optional field, and its value. */
  private void putWhole(long value) {
    at += BinaryData.encodeInt(1, rows, at);
    at += BinaryData.encodeLong(value, rows, at);
  }

  private void putDouble(double value) {
    at += BinaryData.encodeDouble(value, rows, at);
  }

  private void putFloat(float value) {
    at += BinaryData.encodeFloat(value, rows, at);
  }

  private static float finite(double value) {
    return Float.isFinite((float) value) ? (float) value : Float.NaN;
  }
}
