package skytile.telescope;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import skytile.exposure.Detection;
import skytile.exposure.Extras;

/**
 * Rows on their way from files to exposures, in a temporary file, so that input of any size and in
 * any order needs memory for one exposure only. Each entry names the one before it in its exposure.
 * All entries are appended before any is read. For one thread.
 */
final class Spool implements Closeable {
  private static final long NONE = -1;

  /** Its extras follow. */
  private static final int ENTRY_BYTES = 58;

  /** These many are held and then written chain by chain, so that shuffled rows read back fast. */
  private static final int MAX_HELD = 1 << 16;

  private static final ValueLayout.OfLong PREVIOUS =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  /** For a bad row, only the detection's chip means anything. */
  record Entry(int table, int row, int line, boolean bad, Detection detection) {}

  /** The entries of one exposure. */
  static final class Chain {
    private long last = NONE;
    private int length;

    int length() {
      return length;
    }
  }

  private final FileChannel file;
  private final ByteBuffer pending = ByteBuffer.allocate(1024 * ENTRY_BYTES);
  private final Arena arena = Arena.ofShared();
  private MemorySegment entries = MemorySegment.NULL;
  private final Map<Chain, List<Entry>> held = new LinkedHashMap<>();
  private int heldCount;
  private long size;

  Spool() throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile("skytile-", ".rows"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  void append(Chain chain, Entry entry) {
    held.computeIfAbsent(chain, _ -> new ArrayList<>()).add(entry);
    chain.length++;
    if (++heldCount == MAX_HELD) {
      writeHeld();
    }
  }

  private void writeHeld() {
    held.forEach((chain, run) -> run.forEach(entry -> write(chain, entry)));
    held.clear();
    heldCount = 0;
  }

  private void write(Chain chain, Entry entry) {
    Detection row = entry.detection();
    byte[] extras = row.extras().bytes();
    if (pending.remaining() < ENTRY_BYTES + extras.length) {
      flush();
    }
    pending.putLong(chain.last).putInt(entry.table()).putInt(entry.row()).putInt(entry.line());
    pending
        .putShort((short) (entry.bad() ? 1 : 0))
        .putShort((short) row.chip())
        .putInt(row.source());
    pending.putDouble(row.ra()).putDouble(row.dec());
    pending.putFloat(row.flux()).putFloat(row.fluxErr()).putInt(row.flags());
    pending.putShort((short) extras.length).put(extras);
    chain.last = size;
    size += ENTRY_BYTES + extras.length;
  }

  void endAppending() throws IOException {
    writeHeld();
    flush();
    entries = file.map(FileChannel.MapMode.READ_ONLY, 0, size, arena);
  }

  /** A chain's entries, in the order in which they were appended. */
  long[] indexes(Chain chain) {
    long[] indexes = new long[chain.length];
    long index = chain.last;
    for (int at = indexes.length - 1; at >= 0; at--) {
      indexes[at] = index;
      index = entries.get(PREVIOUS, index);
    }
    return indexes;
  }

  Entry get(long index) {
    ByteBuffer in = entries.asSlice(index, ENTRY_BYTES).asByteBuffer();
    MemorySegment extras =
        entries.asSlice(index + ENTRY_BYTES, in.getShort(ENTRY_BYTES - Short.BYTES));
    in.position(Long.BYTES);
    return new Entry(
        in.getInt(),
        in.getInt(),
        in.getInt(),
        in.getShort() == 1,
        new Detection(
            in.getShort(),
            in.getInt(),
            in.getDouble(),
            in.getDouble(),
            in.getFloat(),
            in.getFloat(),
            in.getInt(),
            Extras.ofRow(extras.toArray(ValueLayout.JAVA_BYTE))));
  }

  private void flush() {
    try {
      for (pending.flip(); pending.hasRemaining(); ) {
        file.write(pending);
      }
      pending.clear();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    if (arena.scope().isAlive()) {
      arena.close();
    }
    file.close();
  }
}
