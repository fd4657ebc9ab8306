package skytile.alert;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/** Reads alerts' heads into columns with Avro's own decoder, for tests to hold pages against. */
public final class HeadReader {
  /**
   * A field that is wanted, or whose length varies.
   *
   * @param skipped the bytes of the fields before it that are neither
   */
  private record Stop(
      int skipped, AlertField field, long @Nullable [] wholes, double @Nullable [] reals) {}

  private final Stop[] stops;
  private final int skippedAtEnd;
  private final boolean listsWithdrawn;
  private final BinaryDecoder in;
  private final DeclaredInAvro declared;
  private final boolean hasColumns;
  private final int length;

  /** Decodes all fields. */
  public static AlertColumns decode(AlertSchema schema, byte[] heads, int size) {
    return decode(schema, heads, size, EnumSet.allOf(AlertField.class));
  }

  /**
   * Decodes {@link Alerts#heads heads} that lie end to end, and has only the wanted fields. One
   * that the schema lacks has its default: null, or 0 for a count.
   */
  public static AlertColumns decode(
      AlertSchema schema, byte[] heads, int size, Set<AlertField> wanted) {
    return decode(schema, heads, 0, size, wanted);
  }

  /** The same, from the head that starts at this byte. */
  public static AlertColumns decode(
      AlertSchema schema, byte[] heads, int start, int size, Set<AlertField> wanted) {
    Map<AlertField, long[]> longs = new EnumMap<>(AlertField.class);
    Map<AlertField, double[]> doubles = new EnumMap<>(AlertField.class);
    for (AlertField field : wanted) {
      if (field.mayBeNull()) {
        double[] nulls = new double[size];
        Arrays.fill(nulls, Double.NaN);
        doubles.put(field, nulls);
      } else {
        longs.put(field, new long[size]);
      }
    }
    var declared = new DeclaredInAvro(schema.detection(), schema.historyTypeBytes(), heads, size);
    if (!wanted.isEmpty() || !schema.columns().isEmpty()) {
      new HeadReader(schema, heads, start, longs, doubles, declared).read(size);
    }
    return AlertColumns.of(longs, doubles, new DeclaredValues(size, declared), size);
  }

  /** The columns of light alerts' previous detections. */
  public static PreviousDetections.Columns previous(Alerts light) {
    return (value, band) ->
        IntStream.range(0, light.size())
            .map(row -> row * PreviousDetections.ROW_BYTES)
            .mapToDouble(at -> PreviousDetections.get(light.previous(), at, value, band))
            .toArray();
  }

  private HeadReader(
      AlertSchema schema,
      byte[] heads,
      int start,
      Map<AlertField, long[]> wholes,
      Map<AlertField, double[]> reals,
      DeclaredInAvro declared) {
    this.declared = declared;
    hasColumns = !schema.columns().isEmpty();
    length = heads.length;
    List<Stop> all = new ArrayList<>();
    int skipped = 0;
    for (AlertField field : schema.fields()) {
      if (field.type().isReal() && !field.isOptional() && !reals.containsKey(field)) {
        skipped += field.type() == AlertField.Type.FLOAT ? Float.BYTES : Double.BYTES;
      } else {
        all.add(new Stop(skipped, field, wholes.get(field), reals.get(field)));
        skipped = 0;
      }
    }
    stops = all.toArray(Stop[]::new);
    skippedAtEnd = skipped;
    listsWithdrawn = schema.listsWithdrawn();
    in = DecoderFactory.get().binaryDecoder(heads, start, heads.length - start, null);
  }

  void read(int rows) {
    try {
      for (int row = 0; row < rows; row++) {
        readRow(row);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void readRow(int row) throws IOException {
    for (Stop stop : stops) {
      in.skipFixed(stop.skipped());
      AlertField field = stop.field();
      if (hasColumns && field == AlertField.IS_PRIMARY) {
        int at = length - in.inputStream().available();
        in.skipFixed(declared.note(row, at) - at);
      }
      if (!field.mayBeNull()) {
        long value = readWhole(field.type());
        long[] column = stop.wholes();
        if (column != null) {
          column[row] = value;
        }
      } else if (!field.isOptional() || in.readIndex() == 1) {
        double value = readReal(field.type());
        double[] column = stop.reals();
        if (column != null) {
          column[row] = value;
        }
      }
    }
    in.skipFixed(skippedAtEnd);
    for (long ids = listsWithdrawn ? in.readLong() : 0; ids > 0; ids = in.readLong()) {
      for (; ids > 0; ids--) {
        in.readLong();
      }
    }
    // The count that opens the history's array.
    in.readLong();
  }

  private long readWhole(AlertField.Type type) throws IOException {
    return switch (type) {
      case FLAGS -> Integer.toUnsignedLong(in.readInt());
      case BOOLEAN -> in.readBoolean() ? 1 : 0;
      default -> in.readLong();
    };
  }

  private double readReal(AlertField.Type type) throws IOException {
    return switch (type) {
      case FLOAT -> in.readFloat();
      case DOUBLE -> in.readDouble();
      default -> (double) readWhole(type);
    };
  }
}
