package skytile.store.block;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import skytile.world.Invariants;

/**
 * The exposures that the blocks of some neighbouring leaves refer to, in order of first use. Each
 * is its id (8 bytes), its mjd (8) and its band's code (1), little-endian.
 */
public final class TimeTable {
  public static final int MAX_SIZE = 1 << 16;

  public static final int ENTRY_BYTES = 17;
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final Long2IntOpenHashMap indices = new Long2IntOpenHashMap();
  private byte[] bytes = new byte[ENTRY_BYTES];

  /** For each exposure, the last leaf that used it, counted from 1. */
  private int[] usedBy = new int[1];

  private int leaf = 1;
  private int usedByLeaf;
  private int mostUsed;

  public TimeTable() {
    indices.defaultReturnValue(-1);
  }

  static int sizeOf(byte[] in) {
    return in.length / ENTRY_BYTES;
  }

  static long exposureId(byte[] in, int index) {
    return (long) LONG.get(in, ENTRY_BYTES * index);
  }

  static double mjd(byte[] in, int index) {
    return Double.longBitsToDouble((long) LONG.get(in, ENTRY_BYTES * index + 8));
  }

  static int bandCode(byte[] in, int index) {
    return in[ENTRY_BYTES * index + 16];
  }

  public int size() {
    return indices.size();
  }

  /** The index of an exposure, which is added if it is new. */
  public int indexOf(long exposureId, double time, int bandCode) {
    long mjd = Double.doubleToRawLongBits(time);
    int index = indices.get(exposureId);
    if (index < 0) {
      index = size();
      Invariants.check(index < MAX_SIZE, "a leaf's times fit their column");
      indices.put(exposureId, index);
      if (bytes.length == ENTRY_BYTES * index) {
        bytes = Arrays.copyOf(bytes, 2 * bytes.length);
        usedBy = Arrays.copyOf(usedBy, 2 * index);
      }
      LONG.set(bytes, ENTRY_BYTES * index, exposureId);
      LONG.set(bytes, ENTRY_BYTES * index + 8, mjd);
      bytes[ENTRY_BYTES * index + 16] = (byte) bandCode;
    }
    Invariants.check(
        Double.doubleToRawLongBits(mjd(bytes, index)) == mjd && bandCode(bytes, index) == bandCode,
        "an exposure has one time and one band");
    return use(index);
  }

  /** Notes that the present leaf refers to an exposure, and gives its index back. */
  int use(int index) {
    usedByLeaf += usedBy[index] == leaf ? 0 : 1;
    usedBy[index] = leaf;
    return index;
  }

  /**
   * Ends a leaf, and says whether the next should share the table. A field's leaves have the same
   * exposures, so one copy serves them all. But a read of one field should not pay for many others.
   */
  public boolean endLeaf() {
    mostUsed = Math.max(mostUsed, usedByLeaf);
    usedByLeaf = 0;
    leaf++;
    return size() <= 2 * mostUsed && size() <= MAX_SIZE / 2;
  }

  /** The stored form. */
  public byte[] bytes() {
    return Arrays.copyOf(bytes, ENTRY_BYTES * size());
  }

  /** A table that was read, whose entries are being moved to others. */
  public static final class Stored {
    private final byte[] in;

    /** Each entry's index in the target, or -1. */
    private final int[] moved;

    private @Nullable TimeTable target;

    public Stored(byte[] in) {
      this.in = in;
      moved = new int[sizeOf(in)];
    }

    /** Turns indices of this table into those of another, which gains the entries that it lacks. */
    @SuppressWarnings("ReferenceEquality")
    void move(long[] indices, int from, int to, TimeTable table) {
      if (table != target) {
        target = table;
        Arrays.fill(moved, -1);
      }
      for (int row = from; row < to; row++) {
        int at = (int) indices[row];
        if (moved[at] < 0) {
          moved[at] = table.indexOf(exposureId(in, at), mjd(in, at), bandCode(in, at));
        }
        indices[row] = table.use(moved[at]);
      }
    }
  }
}
