package skytile.spool;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skytile.alert.LongHistory;
import skytile.buffer.AlertBytes;
import skytile.buffer.SlabRanges;
import skytile.owner.BuiltAlerts;

/**
 * Some whole alerts that were built together, by row. They lie in memory, then perhaps in a file,
 * and then are gone. A row costs a copy in either place, with no head to unpack and no history to
 * find. Any thread may use it.
 */
public final class SpooledBlock {
  /** What a row takes of the heap while it lies in a file. */
  static final int FILED_ROW_BYTES = 2 * Integer.BYTES;

  /** Once this part of its rows has been read from the file, more readers are likely to follow. */
  private static final int RETURNING_PART = 4;

  /** Neighbouring rows come from a file in reads of up to about so many bytes. */
  private static final int READ_BYTES = 256 << 10;

  /**
   * The rows lie end to end, each after its tag.
   *
   * @param starts where each does in the file, and then where the last ends
   */
  private record InFile(SpoolFiles.File file, int[] starts, int[] checksums) {}

  final long exposureId;
  final long objectId;
  final boolean isWanted;
  final long weight;
  final int size;

  private final NavigableMap<Integer, LongHistory> leftOut;
  private @Nullable AlertBytes inMemory;
  private int rowsRead;
  private volatile @Nullable InFile inFile;

  /**
   * Takes over the alerts.
   *
   * @param exposureId that of the last
   * @param objectId that of the last
   * @param isWanted whether it goes to a file even if no stream is on its way to it
   */
  public SpooledBlock(BuiltAlerts alerts, long exposureId, long objectId, boolean isWanted) {
    this.objectId = objectId;
    this.exposureId = exposureId;
    this.isWanted = isWanted;
    weight = alerts.weight();
    size = alerts.bytes().size();
    leftOut = alerts.leftOut();
    inMemory = alerts.bytes();
  }

  /** Whether {@link #read} would block. */
  public synchronized boolean isOnlyInFile() {
    return inMemory == null && isInFile();
  }

  public boolean isInFile() {
    return inFile != null;
  }

  /**
   * Notes that so many rows are wanted. Once a part of them has been read from the file, it brings
   * all back into memory, and says so. It blocks.
   */
  boolean returnsFor(int rows) {
    InFile filed = inFile;
    synchronized (this) {
      if (inMemory != null || filed == null || (rowsRead += rows) < size / RETURNING_PART) {
        return false;
      }
      rowsRead = 0;
    }
    AlertBytes all = load(filed, IntStream.range(0, size).toArray()).orElse(null);
    synchronized (this) {
      if (all != null && inMemory == null) {
        inMemory = all;
        return true;
      }
    }
    if (all != null) {
      all.release();
    }
    return false;
  }

  public synchronized boolean isGone() {
    InFile filed = inFile;
    return inMemory == null && (filed == null || filed.file.isLost);
  }

  /** Some rows, which rise. Empty if they are gone, or damaged. */
  public Optional<BuiltAlerts> read(int[] rows) {
    AlertBytes held = retain();
    if (held == null) {
      return Optional.ofNullable(inFile)
          .flatMap(filed -> load(filed, rows))
          .map(bytes -> new BuiltAlerts(bytes, BuiltAlerts.select(leftOut, rows)));
    }
    try {
      return Optional.of(
          rows.length == size
              ? new BuiltAlerts(held.retain(), leftOut)
              : new BuiltAlerts(held, leftOut).copy(rows));
    } finally {
      held.release();
    }
  }

  private synchronized @Nullable AlertBytes retain() {
    return inMemory == null ? null : inMemory.retain();
  }

  private static Optional<AlertBytes> load(InFile filed, int[] rows) {
    int[] starts = filed.starts;
    int[] lengths =
        IntStream.of(rows).map(it -> starts[it + 1] - starts[it] - AlertBytes.TAG_BYTES).toArray();
    var out = new AlertBytes.Builder(rows.length, IntStream.of(lengths).sum());
    for (int from = 0, to = 1; from < rows.length; from = to++) {
      int start = starts[rows[from]];
      while (to < rows.length
          && rows[to] == rows[to - 1] + 1
          && starts[rows[to]] - start < READ_BYTES) {
        to++;
      }
      ByteBuffer run = out.reserve(lengths, from, to);
      boolean isIntact = filed.file.read(start, run);
      for (int at = from; isIntact && at < to; at++) {
        run.limit(starts[rows[at] + 1] - start).position(starts[rows[at]] - start);
        isIntact = filed.file.isIntact(run, filed.checksums[rows[at]]);
      }
      if (!isIntact) {
        out.discard();
        return Optional.empty();
      }
    }
    return Optional.of(out.build());
  }

  /** Each row's bytes as a file has them, which the caller releases. It is in memory. */
  synchronized SlabRanges[] rows() {
    SlabRanges[] rows = new SlabRanges[size];
    for (int row = 0; row < size; row++) {
      rows[row] = new SlabRanges();
      Objects.requireNonNull(inMemory).share(row, row + 1, true, rows[row]);
    }
    return rows;
  }

  /** Notes where its rows lie, from one of a file's on. */
  void noteFiled(SpoolFiles.Written written, int first) {
    inFile =
        new InFile(
            written.file(),
            Arrays.copyOfRange(written.starts(), first, first + size + 1),
            Arrays.copyOfRange(written.checksums(), first, first + size));
  }

  /** Streams keep what they are sending of it. */
  synchronized void leaveMemory() {
    if (inMemory != null) {
      inMemory.release();
    }
    inMemory = null;
  }

  void leaveFile() {
    inFile = null;
  }
}
