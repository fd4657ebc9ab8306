package skytile.publish.offsets;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;
import skytile.world.Bisection;

/**
 * Some consecutive rows of a topic's counts. It never changes.
 *
 * <p>A row is an exposure with at least one alert: its id, its time, and for each part the alerts
 * of all exposures up to it. No column ever falls, so each can be searched. Row 0 repeats the last
 * row of the page before, or is all zeros.
 *
 * <p>Stored, it is big-endian: the version (4 bytes), the timeline in which it was written (8), the
 * last exposure that was counted (8), the cells of a row (4), the cells (8 each), and a CRC-32C of
 * all that (4).
 */
final class CountPage {
  static final int EXPOSURE = 0;
  static final int MILLIS = 1;
  static final int FIRST_PART = 2;

  private static final int VERSION = 1;
  private static final int HEAD_BYTES = 24;

  private final long timeline;
  private final long through;
  private final int width;
  private final long[] cells;

  private CountPage(long timeline, long through, int width, long[] cells) {
    this.timeline = timeline;
    this.through = through;
    this.width = width;
    this.cells = cells;
  }

  static CountPage first(long timeline, long through, int parts) {
    return new CountPage(timeline, through, FIRST_PART + parts, new long[FIRST_PART + parts]);
  }

  long timeline() {
    return timeline;
  }

  /** The last exposure that was counted, which may have had no alert. */
  long through() {
    return through;
  }

  int rows() {
    return cells.length / width;
  }

  int size() {
    return cells.length;
  }

  long cell(int row, int column) {
    return cells[row * width + column];
  }

  long last(int column) {
    return cell(rows() - 1, column);
  }

  /** The totals of all parts. */
  long[] totals(int row) {
    return Arrays.copyOfRange(cells, row * width + FIRST_PART, (row + 1) * width);
  }

  /** The first row past row 0 with more than the value in a column, or {@link #rows}. */
  int firstAbove(int column, long value) {
    return 1 + Bisection.first(rows() - 1, row -> cell(row + 1, column) > value);
  }

  boolean beginsLike(CountPage other) {
    return Arrays.equals(cells, 0, width, other.cells, 0, other.width);
  }

  CountPage plus(ExposureCount count) {
    long[] more = Arrays.copyOf(cells, cells.length + width);
    more[cells.length + EXPOSURE] = count.exposureId();
    more[cells.length + MILLIS] = Math.max(count.millis(), last(MILLIS));
    for (int column = FIRST_PART; column < width; column++) {
      more[cells.length + column] = last(column) + count.byPart().get(column - FIRST_PART);
    }
    return new CountPage(timeline, count.exposureId(), width, more);
  }

  CountPage countedThrough(long exposureId) {
    return new CountPage(timeline, Math.max(through, exposureId), width, cells);
  }

  CountPage next() {
    long[] carried = Arrays.copyOfRange(cells, cells.length - width, cells.length);
    return new CountPage(timeline, through, width, carried);
  }

  /** What a later timeline keeps of it, which shares the exposures up to this one. */
  CountPage keptBy(long laterTimeline, long exposureId) {
    long[] kept = Arrays.copyOf(cells, firstAbove(EXPOSURE, exposureId) * width);
    return new CountPage(laterTimeline, Math.min(through, exposureId), width, kept);
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(HEAD_BYTES + cells.length * Long.BYTES + Integer.BYTES);
    out.putInt(VERSION).putLong(timeline).putLong(through).putInt(width);
    out.asLongBuffer().put(cells);
    return out.putInt(out.capacity() - Integer.BYTES, checksum(out.array())).array();
  }

  /** Empty if the bytes are damaged, or of another version. */
  static Optional<CountPage> decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    int end = bytes.length - Integer.BYTES;
    if (end < HEAD_BYTES || in.getInt(end) != checksum(bytes) || in.getInt() != VERSION) {
      return Optional.empty();
    }
    long[] cells = new long[(end - HEAD_BYTES) / Long.BYTES];
    CountPage page = new CountPage(in.getLong(), in.getLong(), in.getInt(), cells);
    in.asLongBuffer().get(cells);
    return Optional.of(page);
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, bytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
