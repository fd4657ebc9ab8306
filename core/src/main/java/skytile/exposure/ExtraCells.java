package skytile.exposure;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A cursor over the values in one row's {@linkplain ExtraRows extras}. It starts before the first.
 * The columns of histories come first and then the others, each by rising number. Neighbours of one
 * kind make a group, which is as long as it can be. So equal values have equal bytes, and {@link
 * ContentHash} hashes them: this layout never changes.
 *
 * <pre>
 * the number of the group's first column                          1
 * its kind: the type's code x 32 + 16 if in histories,
 *   plus how many more columns it has, 0 to 15                    1
 * the values, little-endian                                       1, 4 or 8 each
 * </pre>
 */
public final class ExtraCells {
  /** The most that one row's extras can take. */
  public static final int MAX_ROW_BYTES = Column.MAX_COUNT * (2 + Long.BYTES);

  static final int MORE = 0x0f;
  private static final int HISTORY = 0x10;
  private static final int TYPE_SHIFT = 5;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private final int end;
  private int at;
  private int more;
  private int number = -1;
  private int kind;
  private int width;
  private long bits;

  ExtraCells(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    at = from;
    end = to;
  }

  /** Moves to the next value, and says whether there is one. */
  public boolean next() {
    if (more > 0) {
      more--;
      number++;
    } else if (at < end) {
      number = bytes[at++];
      more = bytes[at] & MORE;
      kind = bytes[at++] & 0xff & ~MORE;
      width = typeOf(kind).bytes();
    } else {
      return false;
    }
    bits = read(bytes, at, width);
    at += width;
    return true;
  }

  /** Moves on to a column, among values whose numbers rise, and says whether it has a value. */
  boolean skipTo(int wanted) {
    boolean hasMore = true;
    while (hasMore && number < wanted) {
      hasMore = next();
    }
    return number == wanted;
  }

  public int number() {
    return number;
  }

  public Column.Type type() {
    return typeOf(kind);
  }

  /** A whole number as it is, a boolean as 0 or 1, and a float or a double as its bits. */
  public long bits() {
    return bits;
  }

  int kind() {
    return kind;
  }

  static int kindOf(Column column) {
    return column.type().code() << TYPE_SHIFT | (column.history() ? HISTORY : 0);
  }

  static Column.Type typeOf(int kind) {
    return Column.Type.ofCode((kind & 0xff) >> TYPE_SHIFT);
  }

  /** Orders columns as a row has them, from 0 to below twice {@link Column#MAX_COUNT}. */
  static int rank(int number, int kind) {
    return (kind & HISTORY) != 0 ? number : Column.MAX_COUNT + number;
  }

  static int historyEnd(byte[] bytes, int from, int to) {
    int at = from;
    while (at < to && (bytes[at + 1] & HISTORY) != 0) {
      at += 2 + typeOf(bytes[at + 1]).bytes() * (1 + (bytes[at + 1] & MORE));
    }
    return at;
  }

  static long read(byte[] in, int at, int width) {
    return switch (width) {
      case Long.BYTES -> (long) LONG.get(in, at);
      case Integer.BYTES -> (int) INT.get(in, at);
      default -> in[at];
    };
  }

  /** It needs room for a whole word, whose excess is overwritten by what follows. */
  static void write(long bits, byte[] out, int at) {
    LONG.set(out, at, bits);
  }
}
