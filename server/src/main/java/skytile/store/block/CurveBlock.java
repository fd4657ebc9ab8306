package skytile.store.block;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Ids;
import skytile.exposure.Matches;
import skytile.exposure.Slice;
import skytile.wire.BitPacking;

/**
 * Consecutive detections of one object, or a few each of several, as columns, and their packed
 * form. The count is kept in the index. One block is used over and over, by one thread.
 *
 * <pre>
 * a bit for each column, set unless all its values are zero
 * for each column whose bit is set:
 *   its least value, in the column's number of bytes              (little-endian)
 *   unless there is only one detection:
 *     a width in bits (1 byte), and each value's excess in so many bits, up to a whole byte
 * </pre>
 */
public final class CurveBlock {
  /**
   * A column, as a run's footer lists it.
   *
   * @param needed whether release 3 must refuse the run, if it does not know the tag
   */
  public record Column(String tag, int bytes, boolean needed) {}

  private static final List<Column> IN_BLOCKS =
      List.of(
          new Column("time", 2, true),
          new Column("chip", 1, true),
          new Column("source", 3, true),
          new Column("ra", 8, true),
          new Column("dec", 8, true),
          new Column("flux", 4, true),
          new Column("fluxErr", 4, true),
          new Column("flags", 4, true),
          new Column("confidence", 1, true),
          new Column("eastShift", 4, true),
          new Column("northShift", 4, true));

  /** Marks a run whose blocks and time tables may be shared. Those of formats 2 to 4 lack it. */
  public static final Column SHARING = new Column("sharing", 0, true);

  /**
   * Marks a run of format 3, so that release 4 refuses it by name and does not take it for damaged.
   */
  private static final Column GROUPS = new Column("groups", 0, true);

  public static final List<Column> COLUMNS =
      Stream.concat(IN_BLOCKS.stream(), Stream.of(SHARING, GROUPS)).toList();

  /** Those of a run with extras, which lie in {@code Side}s and not in the blocks. */
  public static final List<Column> WITH_EXTRAS =
      Stream.concat(COLUMNS.stream(), Stream.of(new Column("extras", 0, true))).toList();

  static final int[] BYTES = IN_BLOCKS.stream().mapToInt(Column::bytes).toArray();
  static final int MASK_BYTES = Math.ceilDiv(BYTES.length, Byte.SIZE);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final int TIME = 0;
  static final int CHIP = 1;
  static final int SOURCE = 2;
  static final int RA = 3;
  static final int DEC = 4;
  static final int FLUX = 5;
  static final int FLUX_ERR = 6;
  static final int FLAGS = 7;
  public static final int CONFIDENCE = 8;
  public static final int EAST = 9;
  public static final int NORTH = 10;

  private final BlockView packed = new BlockView();
  private long[][] columns = new long[BYTES.length][0];
  private int size;

  /** Refuses a run with any unknown column, since a merge or a copy of it would lose that. */
  public static void checkKnown(List<Column> stored, String file) {
    if (Collections.indexOfSubList(stored, IN_BLOCKS) != 0 || !WITH_EXTRAS.containsAll(stored)) {
      // Not CorruptData, which would have good data replaced.
      throw new IllegalStateException(
          "%s has the columns %s, which this release cannot read: run a newer release"
              .formatted(file, stored.stream().map(Column::tag).toList()));
    }
  }

  public static int maxBytes(int detections) {
    return BYTES.length * BitPacking.maxBytes(detections);
  }

  public int size() {
    return size;
  }

  public void add(DetectionCodec.Reader record, int time, Matches matches, int row) {
    add(
        time,
        Ids.keyOf(record.id()),
        record.ra(),
        record.dec(),
        Float.floatToRawIntBits(record.flux()),
        Float.floatToRawIntBits(record.fluxErr()),
        record.flags());
    match(matches.confidences()[row], matches.eastShift(row), matches.northShift(row));
  }

  public void add(HeldSlice held, int time, int row) {
    Slice slice = held.slice;
    add(
        time,
        slice.visit().keys()[row],
        slice.ra()[row],
        slice.dec()[row],
        Float.floatToIntBits(slice.flux()[row]),
        Float.floatToIntBits(slice.fluxErr()[row]),
        slice.flags()[row]);
    int[] shifts = held.places().shifts();
    match(slice.confidences()[row], shifts[2 * row], shifts[2 * row + 1]);
  }

  private void add(int time, int key, double ra, double dec, int flux, int fluxErr, int flags) {
    makeRoom(size + 1);
    columns[TIME][size] = time;
    columns[CHIP][size] = Ids.chipOf(key);
    columns[SOURCE][size] = Ids.sourceOf(key);
    columns[RA][size] = Double.doubleToRawLongBits(ra);
    columns[DEC][size] = Double.doubleToRawLongBits(dec);
    columns[FLUX][size] = Integer.toUnsignedLong(flux);
    columns[FLUX_ERR][size] = Integer.toUnsignedLong(fluxErr);
    columns[FLAGS][size] = Integer.toUnsignedLong(flags);
  }

  /** Ends the row. */
  private void match(byte confidence, int eastShift, int northShift) {
    columns[CONFIDENCE][size] = Byte.toUnsignedLong(confidence);
    columns[EAST][size] = eastShift;
    columns[NORTH][size++] = northShift;
  }

  private void makeRoom(int detections) {
    if (detections > columns[0].length) {
      long[][] old = columns;
      columns = new long[old.length][];
      Arrays.setAll(columns, column -> Arrays.copyOf(old[column], 2 * detections));
    }
  }

  /** Adds rows of a merge's input, whose times move from the one table to the other. */
  public void addRows(CurveBlock input, int first, int count, TimeTable.Stored from, TimeTable to) {
    copyRows(input, first, count);
    from.move(columns[TIME], size - count, size, to);
  }

  private void copyRows(CurveBlock input, int first, int count) {
    makeRoom(size + count);
    for (int column = 0; column < BYTES.length; column++) {
      if (count == 1) { // most pieces of a crowded field's newest levels
        columns[column][size] = input.columns[column][first];
      } else {
        System.arraycopy(input.columns[column], first, columns[column], size, count);
      }
    }

    size += count;
  }

  /** Moves its last rows to the end of another block. */
  public void moveLast(int count, CurveBlock into) {
    size -= count;
    into.copyRows(this, size, count);
  }

  /** Packs its rows at the start of the array, drops them, and gives their length. */
  public int pack(byte[] out) {
    int length = write(size, BYTES.length, 0, out);
    size = 0;
    return length;
  }

  /**
   * Packs a merge's input, in place of this block, which is empty. Only its times are packed anew.
   */
  public int repack(InputBlock stored, TimeTable times, byte[] out) {
    long mask = BitPacking.wordAt(stored.bytes(), stored.offset()) & ~(-1L << (8 * MASK_BYTES));
    int rest = unpack(stored, TIME + 1);
    stored.times().move(columns[TIME], 0, stored.rows(), times);
    int at = write(stored.rows(), TIME + 1, (int) mask & ~(1 << TIME), out);
    int length = stored.offset() + stored.length() - rest;
    System.arraycopy(stored.bytes(), rest, out, at, length);
    return at + length;
  }

  /** Writes the mask and the first columns. */
  private int write(int rows, int count, int otherBits, byte[] out) {
    int mask = otherBits;
    int at = MASK_BYTES;
    for (int column = 0; column < count; column++) {
      long[] values = columns[column];
      long least = values[0];
      long most = least;
      for (int row = 1; row < rows; row++) {
        least = Math.min(least, values[row]);
        most = Math.max(most, values[row]);
      }
      if ((least | most) != 0) {
        mask |= 1 << column;
        LONG.set(out, at, least); // what follows overwrites the excess
        at += BYTES[column];
        if (rows > 1) {
          int width = Long.SIZE - Long.numberOfLeadingZeros(most - least);
          out[at] = (byte) width;
          at = BitPacking.packBits(values, rows, least, width, out, at + 1);
        }
      }
    }
    for (int i = 0; i < MASK_BYTES; i++) {
      out[i] = (byte) (mask >>> (i * Byte.SIZE));
    }
    return at;
  }

  /** Unpacks a merge's input, for others to {@link #addRows add rows} from. */
  public void unpack(InputBlock input) {
    unpack(input, BYTES.length);
    // With their signs, shifts on both sides of zero need half the bits.
    for (int row = 0; row < input.rows(); row++) {
      columns[EAST][row] = (int) columns[EAST][row];
      columns[NORTH][row] = (int) columns[NORTH][row];
    }
  }

  /** Unpacks the first columns, and gives the offset after them. */
  private int unpack(InputBlock input, int count) {
    makeRoom(input.rows());
    packed.open(input.bytes(), input.offset(), input.rows(), Times.NONE);
    int end = 0;
    for (int column = 0; column < count; column++) {
      end = packed.unpack(column, columns[column]);
    }
    return end;
  }
}
