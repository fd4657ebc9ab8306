package skytile.alert;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.DetectionCodec;
import skytile.exposure.DetectionLayout;
import skytile.world.Invariants;

/**
 * Alerts and light curves as strict JSON: ids are strings, flags are unsigned, and a number that is
 * not finite is null.
 */
public final class AlertJson {
  /** The text of a usual alert is a little under so many times its Avro. It is no bound. */
  public static final int GROWTH = 5;

  private record Field(SerializableString name, AlertField.Type type, boolean isOptional) {}

  private static final JsonFactory FACTORY =
      JsonFactory.builder().enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER).build();
  private static final List<Field> FIELDS =
      AlertField.ALL.stream()
          .map(
              each ->
                  new Field(new SerializedString(each.fieldName()), each.type(), each.isOptional()))
          .toList();
  private static final Field[] IDS = fields(AlertField.ALERT_ID, AlertField.EXPOSURE_ID);
  private static final Field[] DETECTION = fields(AlertField.DETECTION_ID, AlertField.FLAGS);

  /** Of the scalar fields, and the names and brackets of the others. */
  private static final int MOST_HEAD_BYTES =
      AlertField.ALL.stream().mapToInt(it -> HistoryJson.mostBytes(it.fieldName())).sum() + 128;

  /** The fields of detections that have declared columns. A survey has a handful of such kinds. */
  private static final Map<DetectionLayout, Field[]> WIDE = new ConcurrentHashMap<>();

  /** Adds a history's text to a line. */
  public interface HistoryText {
    /** Does as {@link HistoryJson#write}, for the records from this offset of the alerts. */
    int write(int from, int count) throws IOException;
  }

  private interface Entries {
    void write(int detections) throws IOException;
  }

  private AlertJson() {}

  /**
   * No alert of this length in Avro has a longer line. No byte grows more than those of an entry
   * that is all nulls, each of which is one byte in Avro and a whole name here.
   */
  public static long mostBytes(AlertSchema schema, long avroBytes) {
    DetectionLayout entry = schema.history();
    return MOST_HEAD_BYTES
        + HistoryJson.mostBytes(schema.detection())
        + avroBytes * HistoryJson.mostBytes(entry) / (DetectionCodec.MIN_BYTES + entry.size());
  }

  /** Turns Avro alerts that lie end to end into one line each. */
  public static byte[] lines(AlertSchema schema, byte[] alerts, int length) {
    return lines(schema, false, Optional.empty(), alerts, length);
  }

  /**
   * The same, for alerts that may each be a {@link MatchedAlert}, with these rows of catalogues.
   */
  public static byte[] lines(
      AlertSchema schema, boolean hasMatches, Optional<Schema> rows, byte[] alerts, int length) {
    ByteArrayOutputStream out = new ByteArrayOutputStream(GROWTH * length);
    writeLines(
        schema,
        hasMatches,
        rows,
        alerts,
        0,
        length,
        out,
        (from, count) -> HistoryJson.write(schema.history(), alerts, from, count, out));
    return out.toByteArray();
  }

  /** The same, for the alerts in a range. It closes the stream. */
  public static void writeLines(
      AlertSchema schema,
      boolean hasMatches,
      Optional<Schema> rows,
      byte[] alerts,
      int from,
      int to,
      OutputStream out,
      HistoryText history) {
    Field[] summary = summary(schema);
    try (JsonGenerator json = FACTORY.createGenerator(out).setRootValueSeparator(null)) {
      BinaryDecoder in = DecoderFactory.get().binaryDecoder(alerts, from, to - from, null);
      while (!in.isEnd()) {
        writeOpen(
            json,
            in,
            schema,
            summary,
            count -> {
              int start = to - in.inputStream().available();
              json.flush();
              in.skipFixed(history.write(start, count) - start);
            });
        if (hasMatches) {
          writeMatches(json, in);
        }
        if (rows.isPresent()) {
          json.writeFieldName(MatchedAlert.CATALOGS);
          writeValue(json, in, rows.get());
        }
        json.writeEndObject();
        json.writeRaw('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes one Avro alert as an object. */
  public static void writeAlert(JsonGenerator json, AlertSchema schema, byte[] alert)
      throws IOException {
    writeOpen(json, schema, alert);
    json.writeEndObject();
  }

  private static void writeOpen(JsonGenerator json, AlertSchema schema, byte[] alert)
      throws IOException {
    BinaryDecoder in = DecoderFactory.get().binaryDecoder(alert, null);
    writeOpen(
        json,
        in,
        schema,
        summary(schema),
        count -> {
          for (int at = 0; at < count; at++) {
            writeDetection(json, in, schema.history());
          }
        });
  }

  /** Turns Avro detections into elements of an array, which may follow others. */
  public static byte[] elements(DetectionLayout layout, byte[] records, boolean areFirst) {
    int count = layout.count(records);
    ByteArrayOutputStream out = new ByteArrayOutputStream(GROWTH * records.length);
    if (!areFirst && count > 0) {
      out.write(',');
    }
    Uncheck.run(() -> HistoryJson.write(layout, records, 0, count, out));
    return out.toByteArray();
  }

  /** Writes a light curve's Avro detections into an open array. */
  public static void writeDetections(
      JsonGenerator json, DetectionLayout layout, byte[] records, LongPredicate isWithdrawn)
      throws IOException {
    BinaryDecoder in = DecoderFactory.get().binaryDecoder(records, null);
    Field[] fields = fieldsOf(layout);
    for (var detection = layout.reader(records); detection.next(); ) {
      json.writeStartObject();
      write(json, in, fields);
      if (isWithdrawn.test(detection.id())) {
        json.writeBooleanField("withdrawn", true);
      }
      json.writeEndObject();
    }
  }

  private static void writeOpen(
      JsonGenerator json, BinaryDecoder in, AlertSchema schema, Field[] summary, Entries history)
      throws IOException {
    json.writeStartObject();
    write(json, in, IDS);
    json.writeFieldName("detection");
    writeDetection(json, in, schema.detection());
    if (schema.historyTypeBytes() > 0) {
      in.skipFixed(schema.historyTypeBytes());
      json.writeArrayFieldStart(AlertSchema.HISTORY_TYPE);
      json.writeEndArray();
    }
    write(json, in, summary);
    if (schema.listsWithdrawn()) {
      writeWithdrawnIds(json, in);
    }
    json.writeArrayFieldStart("history");
    int detections = in.readInt();
    if (detections > 0) {
      history.write(detections);
      Invariants.check(in.readLong() == 0, "a history is one block");
    }
    json.writeEndArray();
  }

  private static void writeWithdrawnIds(JsonGenerator json, BinaryDecoder in) throws IOException {
    json.writeArrayFieldStart("withdrawnIds");
    for (long count = in.readLong(); count > 0; count = in.readLong()) {
      for (long i = 0; i < count; i++) {
        json.writeString(Long.toString(in.readLong()));
      }
    }
    json.writeEndArray();
  }

  private static void writeMatches(JsonGenerator json, BinaryDecoder in) throws IOException {
    json.writeArrayFieldStart("matches");
    for (long count = in.readLong(); count > 0; count = in.readLong()) {
      for (long i = 0; i < count; i++) {
        writeMatch(
            json, in.readInt(), in.readIndex() == 0 ? null : in.readString(), in.readDouble());
      }
    }
    json.writeEndArray();
  }

  /** Writes the Avro rows of catalogues as an object. */
  public static void writeRows(Schema rows, byte[] avro, OutputStream out) throws IOException {
    try (JsonGenerator json = unfinished(out)) {
      writeValue(json, DecoderFactory.get().binaryDecoder(avro, null), rows);
    }
  }

  private static void writeValue(JsonGenerator json, BinaryDecoder in, Schema schema)
      throws IOException {
    switch (schema.getType()) {
      case UNION -> writeValue(json, in, schema.getTypes().get(in.readIndex()));
      case NULL -> json.writeNull();
      case INT -> write(json, in, AlertField.Type.INT);
      case LONG -> write(json, in, AlertField.Type.of(Column.Type.LONG));
      case DOUBLE -> write(json, in, AlertField.Type.DOUBLE);
      default -> {
        json.writeStartObject();
        for (Schema.Field field : schema.getFields()) {
          json.writeFieldName(field.name());
          writeValue(json, in, field.schema());
        }
        json.writeEndObject();
      }
    }
  }

  /** Writes matches as elements of an array, which follow those of the earlier pages. */
  public static void writeMatches(MatchPages.Page page, OutputStream out) throws IOException {
    if (page.first() > 0) {
      out.write(',');
    }
    try (JsonGenerator json = unfinished(out).setRootValueSeparator(new SerializedString(","))) {
      for (MatchedAlert.Match match : page.matches()) {
        writeMatch(json, match.row(), match.name().orElse(null), match.separationArcsec());
      }
    }
  }

  /** Writes one Avro alert as an object that is left open for more fields. */
  public static void writeOpen(AlertSchema schema, byte[] alert, OutputStream out)
      throws IOException {
    try (JsonGenerator json = unfinished(out)) {
      writeOpen(json, schema, alert);
    }
  }

  private static JsonGenerator unfinished(OutputStream out) throws IOException {
    return FACTORY
        .createGenerator(out)
        .disable(JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT)
        .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);
  }

  private static void writeMatch(
      JsonGenerator json, int row, @Nullable String name, double separationArcsec)
      throws IOException {
    json.writeStartObject();
    json.writeNumberField("row", row);
    json.writeStringField("name", name);
    json.writeNumberField("separationArcsec", separationArcsec);
    json.writeEndObject();
  }

  private static void writeDetection(JsonGenerator json, BinaryDecoder in, DetectionLayout layout)
      throws IOException {
    json.writeStartObject();
    write(json, in, fieldsOf(layout));
    json.writeEndObject();
  }

  private static void write(JsonGenerator json, BinaryDecoder in, Field[] fields)
      throws IOException {
    for (Field field : fields) {
      json.writeFieldName(field.name());
      if (field.isOptional() && in.readIndex() == 0) {
        json.writeNull();
      } else {
        write(json, in, field.type());
      }
    }
  }

  private static void write(JsonGenerator json, BinaryDecoder in, AlertField.Type type)
      throws IOException {
    switch (type) {
      case ID -> json.writeString(Long.toString(in.readLong()));
      case INT -> json.writeNumber(in.readLong());
      case FLAGS -> json.writeNumber(Integer.toUnsignedLong(in.readInt()));
      case BOOLEAN -> json.writeBoolean(in.readBoolean());
      case BAND -> json.writeString(Band.ofCode(in.readInt()).letter());
      case FLOAT -> {
        float value = in.readFloat();
        if (Float.isFinite(value)) {
          json.writeNumber(value);
        } else {
          json.writeNull();
        }
      }
      case DOUBLE -> {
        double value = in.readDouble();
        if (Double.isFinite(value)) {
          json.writeNumber(value);
        } else {
          json.writeNull();
        }
      }
    }
  }

  private static Field[] summary(AlertSchema schema) {
    return fields(AlertField.IS_PRIMARY, schema.fields().getLast());
  }

  private static Field[] fieldsOf(DetectionLayout layout) {
    return layout.isCore() ? DETECTION : WIDE.computeIfAbsent(layout, AlertJson::newFields);
  }

  private static Field[] newFields(DetectionLayout layout) {
    Stream<Field> declared =
        layout.fields().stream()
            .map(DetectionLayout.Field::column)
            .map(
                it ->
                    new Field(
                        new SerializedString(it.name()), AlertField.Type.of(it.type()), true));
    return Stream.concat(Stream.of(DETECTION), declared).toArray(Field[]::new);
  }

  private static Field[] fields(AlertField first, AlertField last) {
    return FIELDS
        .subList(AlertField.ALL.indexOf(first), AlertField.ALL.indexOf(last) + 1)
        .toArray(Field[]::new);
  }
}
