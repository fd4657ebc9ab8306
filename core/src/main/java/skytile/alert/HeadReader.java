package skytile.alert;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/** Reads alerts' heads into the columns that are given, and passes over the other fields. */
final class HeadReader {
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

  HeadReader(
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
