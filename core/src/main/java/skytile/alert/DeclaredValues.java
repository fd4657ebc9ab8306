package skytile.alert;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import skytile.exposure.Column;

/**
 * The declared columns of some alerts' detections. Each is decoded when it is first asked for,
 * since filters read few of many. Safe on any thread.
 */
public final class DeclaredValues {
  /** Takes a value, as {@code ExtraCells.bits} has it. */
  public interface Taker {
    void take(int row, long bits);
  }

  /** Gives a column's values that are not null. It has none if the rows are from before it. */
  public interface Source {
    void decode(Column column, Taker values);
  }

  static final DeclaredValues NONE = new DeclaredValues(0, (_, _) -> {});

  private final int rows;
  private final Source source;
  private final Map<Column, Wholes> wholes = new ConcurrentHashMap<>();
  private final Map<Column, double[]> reals = new ConcurrentHashMap<>();

  public DeclaredValues(int rows, Source source) {
    this.rows = rows;
    this.source = source;
  }

  /** Booleans are 0 and 1. It is null in all rows if they are from before the column. */
  public Wholes wholes(Column column) {
    return wholes.computeIfAbsent(column, this::decodeWholes);
  }

  /** The same with floats widened, and NaN for null. */
  public double[] reals(Column column) {
    return reals.computeIfAbsent(column, this::decodeReals);
  }

  private Wholes decodeWholes(Column column) {
    long[] values = new long[rows];
    BitSet least = new BitSet();
    Arrays.fill(values, Long.MIN_VALUE);
    source.decode(
        column,
        (row, bits) -> {
          values[row] = bits;
          if (bits == Long.MIN_VALUE) {
            least.set(row);
          }
        });
    return new Wholes(values, least);
  }

  private double[] decodeReals(Column column) {
    double[] values = new double[rows];
    Arrays.fill(values, Double.NaN);
    source.decode(column, (row, bits) -> values[row] = column.type().toDouble(bits));
    return values;
  }
}
