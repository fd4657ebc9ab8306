package skytile.alert;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.world.Bisection;
import skytile.world.Invariants;

/**
 * Some objects' rows, as columns that are fetched when they are first wanted. For one thread at a
 * time.
 *
 * <p>Every value is a <em>cell</em> of 64 bits, and cells rise with their values. A whole number, a
 * band's code or a boolean is its own cell. A survey's own long may be any number, even {@link
 * #NULL}, so the <em>marks</em> say in which of its columns that cell is a value. They have a bit
 * for each, and pass for columns with indexes below 0. Below them are the <em>sums</em>, from which
 * a long history's means can be taken further. No answer shows them.
 */
public final class ObjectRows {
  public static final long NULL = Long.MIN_VALUE;

  /** The index of the first column of marks. */
  public static final int FIRST_MARKS = -Column.MAX_COUNT / Long.SIZE;

  /** Each band has two: the bits of the sum of its fluxes, and how many of them were unmeasured. */
  public static final int FIRST_SUMS = FIRST_MARKS - 2 * Past.BANDS;

  private final ObjectSchema schema;
  private final int size;
  private final IntFunction<long[]> source;
  private final long[] @Nullable [] fetched;

  /** The source gives a column's cells. It is not asked for positions, which follow from ids. */
  public ObjectRows(ObjectSchema schema, int size, IntFunction<long[]> source) {
    this.schema = schema;
    this.size = size;
    this.source = source;
    fetched = new long[schema.columns().size() - FIRST_SUMS][];
  }

  /** Rows of which only the ids and the positions can be read. */
  public static ObjectRows ofIds(ObjectSchema schema, long[] ids) {
    return new ObjectRows(
        schema,
        ids.length,
        column -> {
          Invariants.check(
              column == ObjectSchema.OBJECT_ID || ids.length == 0,
              "a column was asked for before it is read");
          return ids;
        });
  }

  /** The rows of each part in turn. */
  public static ObjectRows join(ObjectSchema schema, List<ObjectRows> parts) {
    int size = parts.stream().mapToInt(ObjectRows::size).sum();
    return new ObjectRows(
        schema,
        size,
        column -> {
          LongBuffer all = LongBuffer.allocate(size);
          parts.forEach(part -> all.put(part.cellsOnce(column)));
          return all.array();
        });
  }

  /** The rows of both, by rising id, as each has them. Of two with one id, the newer counts. */
  public static ObjectRows merge(ObjectRows older, ObjectRows newer) {
    if (older.size() == 0 || newer.size() == 0) {
      return older.size() == 0 ? newer : older;
    }
    long[] olds = older.ids();
    long[] news = newer.ids();
    IntArrayList order = new IntArrayList(olds.length + news.length);
    for (int a = 0, b = 0; a < olds.length || b < news.length; ) {
      if (b == news.length || (a < olds.length && olds[a] < news[b])) {
        order.add(a++);
      } else {
        a += a < olds.length && olds[a] == news[b] ? 1 : 0;
        order.add(olds.length + b++);
      }
    }
    return join(older.schema(), List.of(older, newer)).select(order.toIntArray());
  }

  static long cellOf(float value) {
    return Float.isNaN(value) ? NULL : turned(Float.floatToRawIntBits(value));
  }

  static long cellOf(double value) {
    return Double.isNaN(value) ? NULL : turned(Double.doubleToRawLongBits(value));
  }

  /** The nearest double, or NaN for a null. */
  public static double realOf(ObjectColumn.Type type, long cell) {
    if (type == ObjectColumn.Type.FLOAT) {
      return Float.intBitsToFloat((int) bitsOf(type, cell));
    }
    return type == ObjectColumn.Type.DOUBLE
        ? Double.longBitsToDouble(bitsOf(type, cell))
        : cell == NULL ? Double.NaN : (double) cell;
  }

  /** A real number's bits, which are a NaN's for a null, or else the cell itself. */
  public static long bitsOf(ObjectColumn.Type type, long cell) {
    // The lowest cell of either width turns into a NaN, so no branch has to guess at the nulls.
    if (type == ObjectColumn.Type.FLOAT) {
      return turned((int) cell | ((int) (cell >>> 63) << 31));
    }
    return type == ObjectColumn.Type.DOUBLE ? turned(cell) : cell;
  }

  /** Makes the bits of negative numbers rise with them, or turns them back. */
  private static int turned(int bits) {
    return bits ^ (bits >> 31 >>> 1);
  }

  private static long turned(long bits) {
    return bits ^ (bits >> 63 >>> 1);
  }

  public ObjectSchema schema() {
    return schema;
  }

  public int size() {
    return size;
  }

  public long[] ids() {
    return cells(ObjectSchema.OBJECT_ID);
  }

  /** One for each row. Nobody changes them. */
  public long[] cells(int column) {
    long[] cells = fetched[column - FIRST_SUMS];
    if (cells == null) {
      cells = ObjectSchema.isPosition(column) ? place(column) : source.apply(column);
      fetched[column - FIRST_SUMS] = cells;
    }
    return cells;
  }

  /** The same, but it does not keep them, so that a copy of all columns holds one at a time. */
  public long[] cellsOnce(int column) {
    return fetched[column - FIRST_SUMS] != null || ObjectSchema.isPosition(column)
        ? cells(column)
        : source.apply(column);
  }

  private long[] place(int column) {
    long[] ids = ids();
    long[] ra = new long[size];
    long[] dec = new long[size];
    for (int row = 0; row < size; row++) {
      Position anchor = Healpix.centre(ids[row]);
      ra[row] = cellOf(anchor.raDeg());
      dec[row] = cellOf(anchor.decDeg());
    }
    fetched[ObjectSchema.RA - FIRST_SUMS] = ra;
    fetched[ObjectSchema.DEC - FIRST_SUMS] = dec;
    return column == ObjectSchema.RA ? ra : dec;
  }

  /** A value, with NaN for null. */
  double real(int column, int row) {
    return realOf(schema.columns().get(column).type(), cells(column)[row]);
  }

  /** A new array of a column's values, with NaN for null. */
  public double[] reals(int column) {
    ObjectColumn.Type type = schema.columns().get(column).type();
    long[] cells = cells(column);
    double[] reals = new double[size];
    for (int row = 0; row < size; row++) {
      reals[row] = realOf(type, cells[row]);
    }
    return reals;
  }

  /** The rows in which a column's value, times 1 or -1, is at least a bound. */
  public BitSet reaching(int column, int sign, double least) {
    ObjectColumn.Type type = schema.columns().get(column).type();
    // Cells rise with their values, and as ~cell is the cell of -value, so do their opposites.
    long first = firstCell(type, least) - (sign < 0 && !type.isReal() ? 1 : 0);
    long flip = sign >> 1;
    long[] cells = cells(column);
    long[] words = new long[Math.ceilDiv(size, Long.SIZE)];
    for (int word = 0; word < words.length; word++) {
      long bits = 0;
      for (int row = Math.min(size, (word + 1) * Long.SIZE) - 1; row >= word * Long.SIZE; row--) {
        long cell = cells[row];
        long height = cell ^ flip;
        long isBelow = (height & ~first) | (~(height ^ first) & (height - first));
        bits =
            bits << 1 | (~(isBelow | (cell & -cell)) >>> 63); // only a null is negative both ways
      }
      words[word] = bits;
    }
    return BitSet.valueOf(words);
  }

  /** The lowest cell whose value is at least this. */
  private static long firstCell(ObjectColumn.Type type, double least) {
    if (!type.isReal()) {
      return (long) Math.ceil(least);
    }
    float above = (float) least < least ? Math.nextUp((float) least) : (float) least;
    return type == ObjectColumn.Type.FLOAT
        ? cellOf(above == 0 ? -0f : above)
        : cellOf(least == 0 ? -0.0 : least);
  }

  public boolean isNull(int column, int row) {
    int number = column - ObjectSchema.ofDeclared(0);
    return cells(column)[row] == NULL
        && (number < 0 || (cells(FIRST_MARKS + number / Long.SIZE)[row] & 1L << number) == 0);
  }

  /** The values of a survey's own column of longs. */
  public Wholes longs(int column) {
    BitSet rows = new BitSet();
    int number = column - ObjectSchema.ofDeclared(0);
    long[] marks = cells(FIRST_MARKS + number / Long.SIZE);
    for (int row = 0; row < size; row++) {
      if ((marks[row] & 1L << number) != 0) {
        rows.set(row);
      }
    }
    return new Wholes(cells(column), rows);
  }

  /** A Boolean, an Integer, a Long, a Float, a Double, or a band's letter. */
  public @Nullable Object value(int column, int row) {
    if (isNull(column, row)) {
      return null;
    }
    long cell = cells(column)[row];
    return switch (schema.columns().get(column).type()) {
      case BOOLEAN -> cell != 0;
      case INT -> (int) cell;
      case LONG -> cell;
      case FLOAT -> (float) realOf(ObjectColumn.Type.FLOAT, cell);
      case DOUBLE -> realOf(ObjectColumn.Type.DOUBLE, cell);
      case BAND -> Band.ofCode((int) cell).letter();
    };
  }

  /** The same rows without their sums, which need their source no more. */
  public ObjectRows detached() {
    long[][] all = new long[fetched.length][];
    for (int column = FIRST_MARKS; column < schema.columns().size(); column++) {
      if (!ObjectSchema.isPosition(column)) {
        all[column - FIRST_SUMS] = cells(column);
      }
    }
    return new ObjectRows(schema, size, column -> all[column - FIRST_SUMS]);
  }

  /** Of rows by rising id, those from one id up to another, which is left out. */
  public ObjectRows between(long from, long to) {
    long[] ids = ids();
    int first = Bisection.first(size, row -> ids[row] >= from);
    int end = Bisection.first(size, row -> ids[row] >= to);
    return slice(first, end);
  }

  /** The rows from one index up to another. Several slices share what they fetch. */
  public ObjectRows slice(int first, int end) {
    return end - first == size
        ? this
        : new ObjectRows(
            schema, end - first, column -> Arrays.copyOfRange(cells(column), first, end));
  }

  /** Several selections share what they fetch. */
  public ObjectRows select(BitSet chosen) {
    if (chosen.cardinality() == size) {
      return this;
    }
    int[] rows = new int[chosen.cardinality()];
    long[] words = chosen.toLongArray();
    for (int word = 0, each = 0; word < words.length; word++) {
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        rows[each++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return select(rows, this::cells);
  }

  /** These of the rows, in this order. */
  public ObjectRows select(int[] rows) {
    return select(rows, this::cellsOnce);
  }

  private ObjectRows select(int[] rows, IntFunction<long[]> from) {
    return new ObjectRows(
        schema,
        rows.length,
        column -> {
          long[] all = from.apply(column);
          long[] some = new long[rows.length];
          for (int row = 0; row < some.length; row++) {
            some[row] = all[rows[row]];
          }
          return some;
        });
  }
}
