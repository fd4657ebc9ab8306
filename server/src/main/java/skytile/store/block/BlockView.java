package skytile.store.block;

import static java.util.Objects.requireNonNull;
import static skytile.store.block.CurveBlock.CHIP;
import static skytile.store.block.CurveBlock.DEC;
import static skytile.store.block.CurveBlock.FLAGS;
import static skytile.store.block.CurveBlock.FLUX;
import static skytile.store.block.CurveBlock.FLUX_ERR;
import static skytile.store.block.CurveBlock.RA;
import static skytile.store.block.CurveBlock.SOURCE;
import static skytile.store.block.CurveBlock.TIME;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Curve;
import skytile.exposure.DetectionCodec;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.wire.BitPacking;

/**
 * Reads a packed {@link CurveBlock} where it lies, in an array that goes on for a word past it.
 *
 * <p>Nearly every entry of every history passes through its two loops, which take all the columns
 * in one pass. A node's compiler moves no check for null out of a loop, so they are made before it.
 */
public final class BlockView {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int COLUMNS = CurveBlock.BYTES.length;

  /** One word holds a value of up to so many bits, wherever in a byte it starts. */
  private static final int NARROW_BITS = 57;

  private final long[] leasts = new long[COLUMNS];
  private final int[] widths = new int[COLUMNS];
  private final int[] starts = new int[COLUMNS];
  private byte[] bytes = {};
  private long[] times = {};
  private int size;

  public void open(byte[] in, int offset, int detections, Times table) {
    bytes = in;
    times = table.words;
    size = detections;

    long mask = BitPacking.wordAt(in, offset);
    int at = offset + CurveBlock.MASK_BYTES;
    for (int column = 0; column < COLUMNS; column++) {
      long least = 0;
      int width = 0;
      if ((mask >>> column & 1) != 0) {
        int length = CurveBlock.BYTES[column];
        least = BitPacking.wordAt(in, at) & -1L >>> (Long.SIZE - length * Byte.SIZE);
        at += length;
        width = detections > 1 ? in[at++] : 0;
      }
      leasts[column] = least;
      widths[column] = width;
      starts[column] = at;
      at += (width * detections + 7) >>> 3;
    }
  }

  /** Gives the offset after the column. */
  int unpack(int column, long[] values) {
    return BitPacking.unpackBits(
        bytes, starts[column], leasts[column], widths[column], values, size);
  }

  public long get(int column, int row) {
    return leasts[column] + excess(bytes, bit(column, row), widths[column]);
  }

  public long exposureId(int row) {
    return Times.exposureOf(times[2 * (int) get(TIME, row)]);
  }

  public long id(int row) {
    return Ids.alertId(exposureId(row), Ids.key((int) get(CHIP, row), (int) get(SOURCE, row)));
  }

  /** Writes rows just as {@link DetectionCodec} does, and gives the offset after them. */
  public int writeRecords(int from, int to, byte[] records, int offset) {
    return writeRecords(from, to, null, 0, records, offset);
  }

  /** The same with declared columns, whose rows count from this one of the block. */
  public int writeRecords(
      int from,
      int to,
      DetectionLayout.@Nullable Cells cells,
      int firstRow,
      byte[] records,
      int offset) {
    byte[] in = requireNonNull(bytes);
    byte[] out = requireNonNull(records);
    long[] table = requireNonNull(times);
    long timeBit = bit(TIME, from);
    int timeWidth = widths[TIME];
    long chipBit = bit(CHIP, from);
    int chipWidth = widths[CHIP];
    long sourceBit = bit(SOURCE, from);
    int sourceWidth = widths[SOURCE];
    long raBit = bit(RA, from);
    int raWidth = widths[RA];
    long decBit = bit(DEC, from);
    int decWidth = widths[DEC];
    long fluxBit = bit(FLUX, from);
    int fluxWidth = widths[FLUX];
    long errorBit = bit(FLUX_ERR, from);
    int errorWidth = widths[FLUX_ERR];
    long flagsBit = bit(FLAGS, from);
    int flagsWidth = widths[FLAGS];

    long leastTime = leasts[TIME];
    long leastKey = Ids.key((int) leasts[CHIP], (int) leasts[SOURCE]);
    long leastRa = leasts[RA];
    long leastDec = leasts[DEC];
    long leastFluxes = leasts[FLUX] + (leasts[FLUX_ERR] << Integer.SIZE);
    long leastFlags = leasts[FLAGS];
    int at = offset;
    for (int row = from; row < to; row++) {
      int time = 2 * (int) (leastTime + narrow(in, timeBit, timeWidth));
      long exposure = table[time];
      int key =
          (int) leastKey
              + Ids.key(
                  (int) narrow(in, chipBit, chipWidth), (int) narrow(in, sourceBit, sourceWidth));
      INT.set(out, at, Integer.expand(key, 0x7f7f7f7e) | 0x80808080);
      LONG.set(out, at + Integer.BYTES, exposure | key >>> 27);
      at += (int) (exposure >>> Times.LENGTH_SHIFT);
      LONG.set(out, at, table[time + 1]);
      out[at + 8] = (byte) (exposure >>> Times.BAND_SHIFT);
      LONG.set(out, at + 9, leastRa + excess(in, raBit, raWidth));
      LONG.set(out, at + 17, leastDec + excess(in, decBit, decWidth));
      LONG.set(
          out,
          at + 25,
          leastFluxes
              + narrow(in, fluxBit, fluxWidth)
              + (narrow(in, errorBit, errorWidth) << Integer.SIZE));
      at =
          DetectionCodec.writeFlags(
              (int) (leastFlags + narrow(in, flagsBit, flagsWidth)), out, at + 33);
      if (cells != null) {
        at = cells.write(row - firstRow, out, at);
      }
      timeBit += timeWidth;
      chipBit += chipWidth;
      sourceBit += sourceWidth;
      raBit += raWidth;
      decBit += decWidth;
      fluxBit += fluxWidth;
      errorBit += errorWidth;
      flagsBit += flagsWidth;
    }
    return at;
  }

  /** Adds rows to the columns of a curve that has room for them. */
  public void addColumns(int from, int to, Curve into) {
    byte[] in = requireNonNull(bytes);
    long[] table = requireNonNull(times);
    long[] toExposureId = requireNonNull(into.exposureId);
    double[] toMjd = requireNonNull(into.mjd);
    byte[] toBand = requireNonNull(into.band);
    float[] toFlux = requireNonNull(into.flux);
    float[] toFluxErr = requireNonNull(into.fluxErr);
    int[] toFlaggedBefore = requireNonNull(into.flaggedBefore);
    long timeBit = bit(TIME, from);
    int timeWidth = widths[TIME];
    long fluxBit = bit(FLUX, from);
    int fluxWidth = widths[FLUX];
    long errorBit = bit(FLUX_ERR, from);
    int errorWidth = widths[FLUX_ERR];
    long flagsBit = bit(FLAGS, from);
    int flagsWidth = widths[FLAGS];

    long leastTime = leasts[TIME];
    long leastFlux = leasts[FLUX];
    long leastError = leasts[FLUX_ERR];
    long leastFlags = leasts[FLAGS];
    int flagged = into.flagged;
    for (int at = into.size, end = at + to - from; at < end; at++) {
      int time = 2 * (int) (leastTime + narrow(in, timeBit, timeWidth));
      int flags = (int) (leastFlags + narrow(in, flagsBit, flagsWidth));
      long exposure = table[time];
      toMjd[at] = Double.longBitsToDouble(table[time + 1]);
      toExposureId[at] = Times.exposureOf(exposure);
      toBand[at] = Times.bandCodeOf(exposure);
      toFlux[at] = Float.intBitsToFloat((int) (leastFlux + narrow(in, fluxBit, fluxWidth)));
      toFluxErr[at] = Float.intBitsToFloat((int) (leastError + narrow(in, errorBit, errorWidth)));
      toFlaggedBefore[at] = flagged;
      flagged += (flags | -flags) >>> 31;
      timeBit += timeWidth;
      fluxBit += fluxWidth;
      errorBit += errorWidth;
      flagsBit += flagsWidth;
    }
    into.size += to - from;
    into.flagged = flagged;
  }

  private long bit(int column, int row) {
    return (long) starts[column] * Byte.SIZE + (long) widths[column] * row;
  }

  /** The compiler can see that the offset is not negative, which spares a check. */
  private static long narrow(byte[] in, long bit, int width) {
    return (long) LONG.get(in, (int) (bit >>> 3) & Integer.MAX_VALUE) >>> (bit & 7)
        & ((1L << width) - 1);
  }

  /** Positions are wide where they lie on both sides of RA 0 or of the equator. */
  private static long excess(byte[] in, long bit, int width) {
    return width <= NARROW_BITS
        ? narrow(in, bit, width)
        : narrow(in, bit, Integer.SIZE)
            | narrow(in, bit + Integer.SIZE, width - Integer.SIZE) << Integer.SIZE;
  }
}
