package skytile.alert;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** The scalar fields of some alerts, as arrays that nobody changes. Safe on any thread. */
public final class AlertColumns {
  private final Map<AlertField, long[]> longs;
  private final Map<AlertField, double[]> doubles;
  private final int size;
  private final Map<String, double[]> derived = new ConcurrentHashMap<>();

  private AlertColumns(Map<AlertField, long[]> longs, Map<AlertField, double[]> doubles, int size) {
    this.longs = longs;
    this.doubles = doubles;
    this.size = size;
  }

  public static AlertColumns of(
      Map<AlertField, long[]> longs, Map<AlertField, double[]> doubles, int size) {
    return new AlertColumns(longs, doubles, size);
  }

  /**
   * Decodes {@link Alerts#heads heads} that lie end to end. A field that the schema lacks has its
   * default: null, or 0 for a count.
   */
  public static AlertColumns decode(AlertSchema schema, byte[] heads, int size) {
    AlertField[] fields = schema.fields().toArray(AlertField[]::new);
    long[][] whole = new long[fields.length][];
    double[][] real = new double[fields.length][];
    // Columns that are all null share one array.
    double[] nulls = new double[size];
    Arrays.fill(nulls, Double.NaN);
    for (int i = 0; i < fields.length; i++) {
      if (!fields[i].mayBeNull()) {
        whole[i] = new long[size];
      }
    }
    BinaryDecoder in = DecoderFactory.get().binaryDecoder(heads, null);
    try {
      for (int row = 0; row < size; row++) {
        for (int i = 0; i < fields.length; i++) {
          if (!fields[i].mayBeNull()) {
            whole[i][row] = readWhole(fields[i].type(), in);
          } else if (!fields[i].isOptional() || in.readIndex() == 1) {
            real[i] = real[i] == null ? nulls.clone() : real[i];
            real[i][row] = readReal(fields[i].type(), in);
          }
        }
        for (long ids = schema.listsWithdrawn() ? in.readLong() : 0; ids > 0; ids = in.readLong()) {
          for (; ids > 0; ids--) {
            in.readLong();
          }
        }
        // The count that opens the history's array.
        in.readLong();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Map<AlertField, long[]> longs = new EnumMap<>(AlertField.class);
    Map<AlertField, double[]> doubles = new EnumMap<>(AlertField.class);
    for (AlertField field : AlertField.ALL) {
      int i = AlertField.ALL.indexOf(field);
      if (field.mayBeNull()) {
        doubles.put(field, i < fields.length && real[i] != null ? real[i] : nulls);
      } else {
        longs.put(field, i < fields.length ? whole[i] : new long[size]);
      }
    }
    return new AlertColumns(longs, doubles, size);
  }

  private static long readWhole(AlertField.Type type, BinaryDecoder in) throws IOException {
    return switch (type) {
      case FLAGS -> Integer.toUnsignedLong(in.readInt());
      case BOOLEAN -> in.readBoolean() ? 1 : 0;
      default -> in.readLong();
    };
  }

  private static double readReal(AlertField.Type type, BinaryDecoder in) throws IOException {
    return switch (type) {
      case FLOAT -> in.readFloat();
      case DOUBLE -> in.readDouble();
      default -> (double) readWhole(type, in);
    };
  }

  public int size() {
    return size;
  }

  /**
   * A field that is never null: flags are unsigned, a boolean is 0 or 1, and a band is its code.
   */
  public long[] longs(AlertField field) {
    return Objects.requireNonNull(longs.get(field), field.fieldName());
  }

  /** A field that {@link AlertField#mayBeNull may be null}, with floats widened. */
  public double[] doubles(AlertField field) {
    return Objects.requireNonNull(doubles.get(field), field.fieldName());
  }

  /**
   * A column that is worked out from the fields once, however many filters want it. The supplier
   * must not ask for another derived column.
   */
  public double[] derived(String name, Supplier<double[]> compute) {
    return derived.computeIfAbsent(name, _ -> compute.get());
  }
}
