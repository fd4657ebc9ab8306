package skytile.alert;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import skytile.exposure.Column;
import skytile.exposure.DetectionLayout;

/**
 * The declared columns of some alerts' detections. Each is decoded from the heads when it is first
 * asked for, since filters read few of many. Once all rows are noted, it is safe on any thread.
 */
public final class DeclaredValues {
  static final DeclaredValues NONE = new DeclaredValues(DetectionLayout.CORE, 0, new byte[0], 0);

  /** A row's places are noted this many columns apart. */
  private static final int STRIDE = 8;

  private final int bytesAfter;
  private final DetectionLayout layout;
  private final byte[] heads;
  private final int rows;
  private final int[][] places;
  private final Map<Column, Wholes> wholes = new ConcurrentHashMap<>();
  private final Map<Column, double[]> reals = new ConcurrentHashMap<>();

  /** In a head, so many bytes lie between the columns and the summary. */
  DeclaredValues(DetectionLayout layout, int bytesAfter, byte[] heads, int rows) {
    this.bytesAfter = bytesAfter;
    this.heads = heads;
    this.rows = rows;
    this.layout = layout;
    places = new int[Math.ceilDiv(layout.size(), STRIDE)][rows];
  }

  /** Notes where a row's columns start, and gives where its summary does. */
  int note(int row, int start) {
    int at = start;
    for (int index = 0; index < layout.size(); index++) {
      if (index % STRIDE == 0) {
        places[index / STRIDE][row] = at;
      }
      at = layout.skip(index, heads, at);
    }
    return at + bytesAfter;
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
    decode(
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
    decode(column, (row, bits) -> values[row] = column.type().toDouble(bits));
    return values;
  }

  private interface Taker {
    void take(int row, long bits);
  }

  private void decode(Column column, Taker values) {
    int index =
        layout.fields().stream().map(DetectionLayout.Field::column).toList().indexOf(column);
    for (int row = 0; index >= 0 && row < rows; row++) {
      int at = places[index / STRIDE][row];
      for (int before = index - index % STRIDE; before < index; before++) {
        at = layout.skip(before, heads, at);
      }
      if (!DetectionLayout.isNull(heads, at)) {
        values.take(row, layout.bits(index, heads, at));
      }
    }
  }
}
